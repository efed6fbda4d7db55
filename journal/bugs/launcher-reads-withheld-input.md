# Every batch script that was submitted over `ssh` failed

**Seen.** `submit --batch job.sh` with an inherited pipe that stays open, or with `--key` in a `while read` loop. The script only ran `srun echo hi`, and failed with "the program read its standard input".

**Cause.** `submit` withholds an input that it cannot copy, and a read of the stand-in fails the job. A launcher reads ahead to pass its input on, whether or not a rank wants it.

**Fix.** A launcher that has the withheld input reads nothing, and the ranks that would get its input have a stand-in of their own, on their own nodes. Giving them `/dev/null` would have been shorter, but a rank that
reads would then run on its defaults.

**Test.** `test_a_batch_script_from_ssh_fails_only_if_a_rank_reads`.
