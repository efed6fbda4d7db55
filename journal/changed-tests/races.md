# Tests that raced the machine

| Test | What was wrong | Now |
|---|---|---|
| `test_jobs_end_as_their_programs_do_and_every_request_is_answered` | It asked that a job of 2 s have a checkpoint. On a busy machine the job once ended first, which breaks no promise. | The job goes on until a checkpoint has counted. Every assertion is as it was. |
| `test_nwchem` | After its faults it had 280 s for the rest of a run that is bound by round trips between sites. That rest took 68 s at a load of 50 on 32 cores, and 98 s at 90. The whole test once took 213 s, and once ran out of time with checkpoints still counting. | It must print more within each 200 s until it ends, inside the suite's limit of 600 s. The faults, the input and every assertion are as they were. |

`test_netpipe_finds_every_message_intact` runs out of its 90 s at a load of about 100, since it too is bound by round trips. It has not failed on a quiet machine, and is unchanged.
`test_a_logins_variables_serve_at_a_site` fails, rightly, if the account's profile adds a folder to `PATH` that the test's own `PATH` lacks.

The comparison of options with the real Slurm once hung at a load of 77, with `slurmstepd` failing to start, for a cause that was not found.

## A second reader's verdicts

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| The stub job that waits for its checkpoint | Yes: no promise gives a checkpoint a time. | As strict. A checkpoint that never counts still fails it. |
| `test_nwchem` | Yes: its 280 s measured the machine. | As strict on the result, the spanning and the resumes. It is looser on time: the rest may now take whatever is left of 600 s. No promise gives that a time, so the old limit was not put back. A job that hangs, or restarts for ever, still fails. |
| The fake in `test_step_queue.py` gains `submitter` and `can_run` | It lacked what the real node has. | As strict: no assertion changed. |
| `test_sending.py` reads a dataset's pieces back | Yes. It asked the stores for a claim, which they refuse to a client that names no upload, so it fails on sound code. | As strict: each chunk is read and hashed, and their sizes must add up to the file. |
| The simulation's `tight` disk, in `nodes.py` and `ranks.py` | No. | An addition. One scene uses it, and no seed draws it. |
| The simulation's stand-in for a mirror's `free_bytes` | No. | An addition. It shows no room just while the simulated disk is full. |
| An exit that has no root, in `store_maintenance.py` | | It changes no test. |
