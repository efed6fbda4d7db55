# Changed tests of the scheduler and the simulator

Since `6cf606c8`, in `tests/scheduler` and `tests/sim`.

| Test | Change | Verdict |
|---|---|---|
| `test_nodes_may_bypass_the_store_hosts` | The default is the other way round. | As strict: both settings are checked against the same figures. |

Every other test there that does not set `nodes_bypass_store_hosts` now runs with the bypass, within unchanged limits. So sites whose bytes all pass the store hosts are tested less than before.
