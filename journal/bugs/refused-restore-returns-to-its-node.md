# A restore that a busy node refused was tried on that node again and again

Found by a model reading the code, and shown on the scheduler alone. A node refuses a restore while another job there has a name that it needs, as in
`/dev/shm`. The job then waited for that job's end, although other nodes were free.

**Cause.** Placement kept no memory of a start that broke off, and it prefers the fullest node, which is the one with the other job.

**Fix.** The nodes of such a start are taken only if no others will do, until the job has started or all have had their turn. It is a preference, so it can
keep no job from its only place. For the same reason no pilot is requested for it: with one node, the job still waits there, and `status` says for what.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_job_whose_start_breaks_off_tries_the_other_nodes_in_turn`.
