# A follower of two branches fails for their output file, if its name has the job's id

Found by a model reproducing [a fault with cousins](follower-of-cousins-fails-for-spin-ups-file.md).

**How it showed.** A spin-up with Slurm's default output was branched twice. A follower of both failed, since each gave it a different `slurm-1.out`.

**Cause.** Output files are exempt from that check. But a branch's was looked for under its own id, though it goes on writing to the file that its parent has opened.

**Fix.** A branch's output files include those of the jobs that it stems from (`coordinator/state/followed.py`). For one that has been removed, the name is made from its id. If the file was named by something else of that job's, such as its name, the follower still fails and names the file.

**Test.** `test_a_follower_of_cousins_needs_no_branch_in_between_for_the_files_that_are_not_in_doubt` in `tests/end_to_end/test_chains_run_again.py`.
