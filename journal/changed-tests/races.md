# Tests that raced the machine

| Test | What was wrong | Now |
|---|---|---|
| `test_jobs_end_as_their_programs_do_and_every_request_is_answered` | It asked that a job of 2 s have a checkpoint. On a busy machine the job once ended first, which breaks no promise. | The job goes on until a checkpoint has counted. Every assertion is as it was. |
| `test_nwchem` | After its faults it had 280 s for the rest of a run that is bound by round trips between sites. That rest took 68 s at a load of 50 on 32 cores, and 98 s at 90. The whole test once took 213 s, and once ran out of time with checkpoints still counting. | It must print more within each 200 s until it ends, inside the suite's limit of 600 s. The faults, the input and every assertion are as they were. |

`test_netpipe_finds_every_message_intact` runs out of its 90 s at a load of about 100, since it too is bound by round trips. It has not failed on a quiet machine, and is unchanged.
`test_a_logins_variables_serve_at_a_site` fails, rightly, if the account's profile adds a folder to `PATH` that the test's own `PATH` lacks.

No second reader has checked these two changes yet, nor the newest in `chains.md` and `files.md`. The fake desk in `test_step_queue.py` gained a `submitter`.
The comparison of options with the real Slurm once hung at a load of 77, with `slurmstepd` failing to start, for a cause that was not found.
