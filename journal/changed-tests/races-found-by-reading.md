# Races in tests that were found by reading

Two checks in a row had been refused for a chance failure. So a model read about half of the tests with real processes, and asked of each whether it holds on every right outcome.
None of these had been seen to fail by itself. "Forced" means that the rare side was brought about, and the test then failed.

| Test | The right outcome on which it failed | Change |
|---|---|---|
| `image/test_scripts.py`, two tests | The script of one second ends before its second move. Forced. | It waits for that move. Python now surely imports after one. |
| `end_to_end/test_quotas.py`, "can never fit" | A cut comes before the program has filled or changed its memory, so a second checkpoint fits. | Each later checkpoint must have fitted beside the one before. |
| `pilot/test_churn.py` | The proxy's check of its disk has a file open at one of three single looks. | One look that is tidy is enough, and that file is not counted. |
| `pilot/test_early_launches.py` | A short-lived child of the proxy ends during the look, or another process gets a dead rank's id. | Processes are known by their start time too. |
| `coordinator/etcd/test_etcd.py`, "wall clock" | An earlier test has left a dead child, which has no directory. | Only new children are looked at. The wait for etcd's start is 60 s, from 10. |
| `cli/test_run.py`, "however run ends" | The second rank has just emptied the shared file when the run is stopped. | Both ranks have written first. |
| `end_to_end/test_program_sizes.py` | The program that is too large exits after 3 s, before its memory is looked at. | It stays. |
| `end_to_end/test_events_after_lost_work.py`, "held before" | The job repeats its lost work in 4 s, before the hold. | It waits until it is held. |
| `end_to_end/test_delivery.py`, "fast writer" | The site's figure lags. | It waits for the figure. |
| `end_to_end/test_script_ends.py` | The step ends after 15 s, before its `scancel`. | It sleeps longer. |
| `fabric/test_delivery.py` | No lane is up at the moment when one is to be broken. | It waits for one, as the test of trunks does. |
| `pilot/test_steps.py`, "leaves running" | The ranks are killed before their first line. | They write it first. |
| `promises/test_campaigns.py`, deliveries | The first job to complete was cancelled before any file arrived. | The forged arrivals go to a job that has one. |
| `site/test_ec2.py`, "loses its agent" | The worker gives up after its `orphan_s` of 5 s, before it has been handed its credential. | That is 25 s. It must still get its credential, and then end itself. |

A second model read the changes to the first thirteen. Twelve are as strict. "Can never fit" now allows a later checkpoint, but only one that the quota allowed, so a store that ignored its quota still fails it.

About 1,300 tests of stores, connections, images, proxies and whole jobs were then run while a random quarter of their processes got no processor for up to one or two seconds, again and again.
The ten campaigns ran four times at a load of 60 to 130. That found nothing. Three tests of EC2 did fail, but only because that run's workers had newer code than its agents.
