# After a restore, `scancel` did not stop a chain that ran again

**Found by** a model testing the operator's tools.

**How it showed.** The new second leg ran while `sacct` showed it as `FAILED`, and `scancel --me` passed it over.

**Cause.** Legs were adopted only at the poll that ended their caller's entry.

**Fix.** The ledger's cursor had mended this very case, but only because the lost leg's entry was still open. One more poll before the first leg's second end hid the chain
again. [The fix of that](restored-chain-is-hidden-from-stand-ins.md) also covers a job whose cancellation was lost.

**Test.** `tests/client/test_workflow_restores.py`.
