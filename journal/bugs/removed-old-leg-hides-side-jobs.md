# A leg from before the upgrade is removed, and its chain's later legs silently lack the files of the side jobs before that leg

**Fixed by a refusal.** The next leg fails and names the removed one, if a completed side job of an earlier leg from the same directory exists. That also stops the second chain in the table below, and rarely another chain from that directory. `tests/upgrade/test_half_done_chains.py` shows it with `leg2` removed.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`: a job that another submits gets the changes of the side jobs "that its submitter or an earlier leg has submitted".
Trigger: Each leg submits a side job that writes `mean.N`, and then the next leg. Under `1d6c495b` the user removes leg 2, but not the side jobs. The upgrade comes during leg 3.
Expected: Leg 5 reads years 1, 2 and 3.
Got: It lacks year 1, and completes.
Cause: `earlier_releases_legs` (`coordinator/state/followed.py`) walks back from leg to leg. Only the removed leg's record named the leg before it, and said whether it had depended on that leg's side jobs. Matching jobs by user and directory would mix up two chains from one directory. Failing at a removed leg would fail each sound chain whose old legs have been removed, though most have no side jobs.
Repeats: 1 of 1
Control: It reads all three if the leg is not removed.
Avoid: Remove no leg of a chain with side jobs until this release has started one of its legs, or fetch the side jobs and submit the next leg yourself.
Made by: no fix. The one for `leg-misses-side-jobs-from-before-upgrade` misses it.
Found by: a model fixing that bug

**What is fixed.** The removed leg's own side jobs, here year 2, were lost too. The next leg names its submitter, so the walk now ends with that id, and tries each number that a call can have. `test_later_jobs_get_the_side_jobs_and_lack_the_checkpoints_from_before_the_upgrade` shows it with `leg1` removed.

**The attempt that failed.** The story of the leg before says which job it submitted, so a build went on from there. It was run on two chains of four legs, with leg 2 removed under `1d6c495b`.

| The chain | Leg 4 without the attempt | With it |
|---|---|---|
| No leg waits for a side job | Lacks `mean.1` and side job 1's row | Right |
| Each leg depends on the last side job, and removes its `mean.N` | Right | `mean.1` is back, and side job 1's row is there twice |

So it traded one silent wrong answer for another, and was undone. A leg that has used and removed a side job's file leaves the same files as one that never had it. Failing at that point would stop the second chain, and each chain whose legs never read their side jobs' files. If the leg before has been removed too, no record links the two at all.
