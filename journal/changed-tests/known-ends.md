# Tests that asserted the rules which "cut first, and keep the ranks" replaces

The model that made [the change](../cut-first-and-keep-the-ranks.md) also changed these. They have yet to be judged by another.

| Test | Old | New |
|---|---|---|
| `tests/scheduler/test_safety_cuts.py`, now `test_known_ends.py` | The earlier cut was not copied. It was skipped for little unsaved work, and behind a queue. | It is copied, and taken in both cases. A job with slots is still cut only once. One with long cuts is, under a notice, and `test_order.py` has that for wall limits. |
| `test_paces.py`, `test_each_of_many_members_leaves_more_time_for_its_last_cut` | The margin grew with the number of members. | Removed with that rule. The last cut goes by the first, which `test_its_work_is_stored_and_copied_in_time_though_its_cuts_have_become_slow` asserts for cuts of up to twelve times the usual. |
| `test_order.py`, `test_a_job_under_notice_runs_on_until_it_has_somewhere_to_go_or_must_be_cut` | The last cut had three writes' time. | It has two and 5 s, and a first cut must come at once. |
| `test_order.py`, `test_departures_are_brought_forward_when_the_storage_slows` and `test_a_job_that_left_too_early_runs_on_once_the_storage_has_recovered` | | The same assertions, for jobs that have no time for two cuts. Their scene answers a first cut at the old speed, which hides the slow storage. A new test has the first cuts brought forward. |
| `test_checkpoints.py`, `test_spanning.py` and `test_transfers.py`, one test each | `StopJob` followed `CutStored`. | It must not, and must follow `CutCommitted` or the approach of the kill. |
| `test_excess.py` | Its stand-in never said that a cut counts. | It does. The assertions are the same. |
| `tests/coordinator/test_last_cuts.py`, `test_the_stay_is_not_redone` | A heavy job ran on until its cut counted, and repeated that time. | It is parked. With no fault it must repeat nothing. The faults are the same. |
| `test_promises.py`, `test_a_new_leader_finishes_the_rescue_that_it_inherits_and_knows_how_far_the_job_has_come` | Exactly one checkpoint | Exactly two: the first cut and the last |
| `test_early_launches.py`, `lose_the_cut` and `test_a_new_leader_knows_nothing_of_them_and_they_are_given_up` | The fault came at once. | It waits for the old ranks' stop, since they would now be cut again. The assertions are the same. |

The scheduler's simulator was changed too. It sent a job's undelivered output twice if a later cut overtook an earlier one's copy, where real stores send each chunk once.
`test_delivered_output_may_exceed_the_quota_and_crosses_the_link_once` showed that, and is unchanged.

## Made strict again

[A second reading](second-reading-since-27477069.md) found three of the changed tests loosened. They are now as follows, and none showed a fault of the product.

| Test | Now |
|---|---|
| `test_early_launches.py`: the lost cut and the new leader | Each fault strikes both while the old ranks are parked and after their stop. The early ranks never act. Parked ranks are cut again, so the job resumes from checkpoint 2 after the loss and from 3 under the new leader, and repeats nothing. After the stop it resumes from 1 and from 2, as before. |
| `test_early_launches.py`: the build that runs early ranks whatever counted | It meets both timings too. The checker was expected to catch it at both, but does so only after the stop: a second cut of parked ranks holds the same state as the lost one. There the build shows by the early ranks' acts, which the test of the lost cut forbids. |
| `test_order.py`: departures are brought forward, and a job that left too early runs on | Each also has a form with `LONGEST_LEAD_S` unpatched, in which first cuts report the slow rate. The job that leaves early must have had a first cut, and must take both cuts again after it has run on. |
| `test_silent_sites.py`: a store server is away with the agent | The stub that kept the site from granting pilots ([its reason](refusing-servers.md)) is gone, since the test passes without it. It is as at `27477069`. |

In both forms, the job that left too early also runs on if the storage stays slow. So neither test shows that the recovery is the cause.
