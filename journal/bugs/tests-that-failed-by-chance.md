# Tests that failed by chance

Of six full runs of one commit's neighbourhood, five had a failure, and nearly always in another test. So the suite was run again and again on a loaded machine, and each failure was traced.
Those that were the product's have their own files, such as [equal-writes-use-up-the-quota](equal-writes-use-up-the-quota.md). These were the tests'.

| Test | Cause | Change |
|---|---|---|
| `store/test_bytes_read.py` | A site read 20 chunks for 16. The first guess, the scrub, was wrong: the index showed that it had not begun. With a lease of 1 s, a stall makes a request look overdue, and its chunks are read again. That is inferred from the code. | The reads are counted under a lease of 60 s. A restart, not a sleep, makes the checks old. |
| `pilot/test_random_scripts.py` | Slurm's own `srun -i in.%t` hung, in the run that gives the expected answer. | A second run for Slurm was tried first, but under load it hung in 9 of 14 calls. Under Slurm each task now opens that file itself. Towline's side is unchanged. |
| `network/test_verbs.py` | One guest of about 25 was still spinning after half an hour, though nearly every wait inside it has a limit. Its console was lost, since pytest's limit came first. The suspect is qemu 7.2's emulation with several threads; that is not proved. | One thread, which takes 155 s for 130. The guest's limit now comes first, so the next hang will show its console. |
| `pilot/test_churn.py`, NetPIPE in `fabric/test_through_proxies.py` | Each ran out of its 90 s at a load of 112 on 32 cores, and NetPIPE also at 60, after its first three sizes of 29 had taken 40 s. | None. NetPIPE takes 24 s at a load of 50 and up to 88 above it. |

## A trap's `exit`, and a bucket that outlived its test

`test_the_signal_comes_ahead_of_the_time_limit_which_ends_nothing` failed once, with status 138 after the trap had run. Its trap ended with a bare `exit`, which gives the status of the
command before the trap. That is the `wait` which the signal interrupts, unless the `sleep` has ended first. The trap now says `exit 0`. Outside Towline, the old trap gave 138 in 1 of 50 runs on one core, as a rank has, and in 99 of 100 on many.

`test_the_bucket_alone_holds_a_sites_data` counted another test's object, since `moto` keeps buckets for the whole process. The fixture now drops them.

The comparison of options with the real Slurm once saw two nodes for `--hint=compute_bound -n2`. All probes ran at once, and Slurm may spread a job with no count of nodes over
the CPUs that others leave free. Each such probe now runs alone on the idle cluster. The probes and the comparison are unchanged.

`test_a_monitor_knows_its_children_again_after_moves` once ended with no move, at a load of 80. Its program ran for 1.2 s whatever happened, and a cut that failed was not tried again. It now waits for its first move, and such a cut is repeated. The assertions are unchanged, and a second reader found it as strict.

Submissions in several tests were refused because a file of the virtual environment "changed while it was being read". That environment shared its files with others by hard links, and each new link moves a file's change time. No test needed a change.

NetPIPE's test [now waits for progress](../changed-tests/netpipe.md). The test of real verbs in an emulated guest ran out of its time at a load of 75, and is unchanged.
