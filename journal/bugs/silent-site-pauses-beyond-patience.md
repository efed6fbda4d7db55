# A job at a silent site stood still for three times its uncopied work

Found by a model that ran the known bugs. With 30 s of such work and a `patience_s` of 8, it paused for 75 s beside idle sites.

Open. The wait is shorter, but still longer than `patience_s` for a job with much uncopied work. Restarting after `patience_s`
would throw away up to six hours of work, whose only copy is at the silent site, for an outage of 90 s. `--max-uncopied` bounds both.

**Cause.** The wait was three times the uncopied work, up to 20 times `patience_s`.

**Fix.** It is now the longer of `patience_s` and the uncopied work. Whatever the outage's length, the job then loses at most twice what the best
choice would have.

**Tried, and undone.** All waits for a silent site were ended at `patience_s`. The case then paused for 15 s, but the change lost work in two ways, which is worse than
a pause: [with the checkpoint out of reach](cut-off-coordinator-stops-jobs-in-vain.md), and [with only the agent away](dead-agent-drops-a-cut-in-a-sound-store.md).
It also cost more than it saved on every trace with an outage that was run. In `ensemble`'s outage of 18 minutes, 17 members of the first seed restarted and each did about two hours again.

| Simulated hours, mean of 5 seeds | As documented | Restart after `patience_s` |
|---|---|---|
| `ensemble` | 32.1 | 34.3; 32.1 with a `patience_s` of 1,200 |
| `modest_io` | 35.0 | 43.3 |
| `busy_centre` | 35.9 | 39.1 |
| `quota` | 32.4 | 33.4 |
| `storm` | 9.3 | 9.9 |
| `fragmented` | 99.4 | 101.1 |

**A second wait is open too.** A job whose checkpoint was out of reach stays paused for `patience_s` after that is back. Its site's store may return a moment before the agent,
and a restart in that moment would throw away the work of ranks that are about to go on. No change was tried.

**Test.** `tests/known_issues/test_outages.py` has both waits. For the fix, see `tests/scheduler/test_stalls.py`, `test_a_job_at_a_silent_site_waits_no_longer_...`.
