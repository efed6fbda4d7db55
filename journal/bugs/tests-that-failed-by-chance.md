# Tests that failed by chance

Of six full runs of one commit's neighbourhood, five had a failure, and nearly always in another test. So the suite was run again and again on a loaded machine, and each failure was traced.
Those that were the product's have their own files, such as [equal-writes-use-up-the-quota](equal-writes-use-up-the-quota.md). These were the tests'.

| Test | Cause | Change |
|---|---|---|
| `store/test_bytes_read.py` | A site read 20 chunks for 16. The first guess, the scrub, was wrong: the index showed that it had not begun. With a lease of 1 s, a stall makes a request look overdue, and its chunks are read again. That is inferred from the code. | The reads are counted under a lease of 60 s. A restart, not a sleep, makes the checks old. |
| `pilot/test_random_scripts.py` | Slurm's own `srun -i in.%t` hung, in the run that gives the expected answer. | A second run for Slurm was tried first, but under load it hung in 9 of 14 calls. Under Slurm each task now opens that file itself. Towline's side is unchanged. |
