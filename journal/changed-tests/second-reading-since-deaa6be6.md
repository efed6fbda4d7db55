# A second reading of the fault tests that changed since `deaa6be6`

A model that wrote none of the changes read the diff of `tests/{promises,simulation,upgrade,lab,network,store}` up to `5e7d0acd`. The verdicts are model-labelled.
Changes in other folders, which the lists beside this one name, were not read. No seed was changed, and no fault was removed or shortened.

## Looser

| Test | What it now allows | Verdict |
|---|---|---|
| `wait_for` and `wait_until`, and so every campaign's time to come to rest | Up to four times its limit on a busy machine | A hang still fails, but a recovery that is merely slow may pass. The rules on safety are untouched. |
| `store/test_urgency.py`, a node pauses its packs | It has moved to `test_line.py` without "it is never starved". | The product dropped that on purpose. The whole test had been deleted, and came back after this reading. |
| `store/test_copies.py`, a chunk crosses once; `store/test_bytes_read.py`, the source reads once | Any bytes that the dealer logs as repeated | A dealer that repeated too much would pass here. `test_dealer.py` bounds that on a simulated clock. The lower bounds stand. |
| `store/conftest.py`; `store/test_copies.py`, what the site has is not stored again | They switch off repeats of late writes, and the giving up of a question. | The assertions are the same, but no longer meet those defaults. `test_streams.py` and the campaigns do. |
| `store/test_copied_packs.py`, messages share requests and files | It calls one request directly. | Its two halves are tested apart, and no longer together with a real server. |
| `promises/checker.py` | Submitted inputs may go once gathered ones replace them. | Right, and narrow. `test_excuses.py` pins both edges. |
| `network/on_verbs.py`, `network/test_verbs.py` | Ten times the waits in an emulated guest | They only end a hang. |

## As strict, or stricter

| Test | Why |
|---|---|
| `promises/campaign.py`, `test_campaigns.py`, `nemesis.py` | Preemptions are added after the same faults, and are judged too. What must have been at stake may now come from them. |
| `simulation/users.py` | It stops polling only a job that the test has removed. |
| `simulation/rank_processes.py` | Stricter: it hashes each chunk that fills a rank. |
| The rest of `simulation/` | It follows the new interfaces. `--wide` is an addition. |
| `store/test_urgency.py`, three tests of places and held-back fetches | They have moved to `test_line.py` and `test_dealer.py`. |
| `store/test_urgency.py`, work avoids a slow server | The same assertions, on a quieter disk |
| `store/test_copies.py`, a warm-up | Stricter in `test_wide_copies.py`: it counts the streams exactly. |
| `store/test_copies.py`, damage; `store/test_collection.py`, a missed collection | They strike a server that surely holds a part. |
| `store/test_disk_errors.py`, `store/test_server_lists.py` | Uploads put chunks on both servers, as cuts did. So a cut no longer meets these faults here. |
| `store/test_slow_gateway.py` | Stricter: every run meets the slow gateway. |
| `store/test_hangs.py` | Only its first write has other sizes. |
| `store/test_delivery.py` | The windows are as wide, and three more calls are struck. |
| `store/test_removal_times.py` | It modelled a poll that the product no longer makes. Its successor in `end_to_end/` was not read. |
| `upgrade/` | Stricter: one more release, and one more removed leg |
| `promises/test_broken_builds.py`, and imports elsewhere | Files have moved. |

The reader itself changed `coordinator/test_storage_upkeep.py`, the test of making room, to stop the server that holds most of the newest checkpoint. Server 0 held none of it.
Its assertions are the same. [Another model](second-reading-since-18528a26.md) has read that change.

## The last changes

A second model, which wrote none of them, read these without running anything.

| Change | Verdict |
|---|---|
| `0368fccc`, `69a6d223`, `24c840a6`, `e7521dbc` | As strict. The second forces a placement that cuts no longer use. |
| `a68bca82` | The same assertions, but a try that overlaps a failed try's writes is no longer exercised. That race stored chunks twice. |
| The checker's rule for gathered inputs | Looser, and safe. It is a little wide, since any change of the input root excuses the old one. |
| The planner's tests of storms, its books and bandwidth | As strict |
| Its test of sharing under bad luck | Looser: it no longer checks fairness at 60 s of notice, and gains a cap of 500 s. |
| Its tests of the uplink and of periodic copies | Looser: they no longer check what follows the first copy. |
| The order of kills in `test_outages.py` | Narrower than its entry says: it avoids the survivors pairing off. |
