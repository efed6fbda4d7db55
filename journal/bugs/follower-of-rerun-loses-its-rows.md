# A job of the stand-ins follows a rerun, or a job of `towline submit`, whose rows then never arrive, even with `fetch`

**Fixed.** `test_a_follower_brings_the_changes_of_a_rerun` and the test after it, in `tests/end_to_end/test_order_of_polls.py`, show it.

Kind: loss. It is a regression: with 1d6c495b, `fetch` brings the rows.
Rank: 2
Area: Chains
Promise: W8; `docs/paths.md`, "A job's lines are appended once", and "A job that follows others also brings those of their changes that the directory has not had".
Trigger: The stand-in for `sbatch` submits a job with `afterok` or `singleton` on one that is not in its ledger, such as a `towline rerun` of a failed leg, or a spin-up from `towline submit`. Both append to a table. The follower is polled before the other has been fetched.
Expected: The table has both rows, at the latest once both jobs have been fetched.
Got: The follower reads `COMPLETED` with only its own rows and files back. `towline fetch` of either job then exits 0 and restores the missing files, but never the earlier job's rows.
Cause: `write_job` in `client/fetching/destination.py` takes all of `inputs.had` for applied under `replays`, though no poll brings such a job back. `_note_lines` and `_note_arrival` then record its lines as carried and the job as had, so `Planner._is_untouched` skips the file in each later fetch. `poll-brings-leg-back-before-its-side-job` has the same cause, but no order of polls mends this one.
Repeats: every time, after `rerun` and after `submit`, with `afterok` and with `singleton`
Control: If the rerun is fetched first, the table is whole.
Made by: the fix of `fetch-of-last-leg-drops-earlier-rows`, which added those marks
Found by: a model testing the clients

**Fix.** A poll no longer takes an earlier job for applied if the receipts show that it has not come, and the ledger lacks it or has given up its files. The follower brings that job's changes, as a `fetch` would. A rerun from the same directory comes back by itself first. If the receipts are lost, all earlier jobs still count as applied, since their rows might come twice.

**What failed.** At first the follower brought a rerun's changes too. The failed try's restart file was then set aside, which failed the follower. Letting it replace that file still left the failed try's rows beside the rerun's.

**Cost.** Each such poll reads the receipts twice more. The follower of a job that `scancel` ended without its files now brings those that it has had.
