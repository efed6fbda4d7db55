# A `remove` that was refused had already ended a job

Suspected by a model reading the code, and then shown in the simulation. A job had exited 0, was cancelled, and waited for its output's second copy.
`remove` of it and of a job that another still needed exited 1. The first had ended as `cancelled` all the same, where it would have completed.

**Cause.** `_remove` gave up the wait before it looked for reasons to refuse. The same happened while the job still held slots.

**Fix.** Every refusal comes first. Only a completed job can be needed, since those that wait for any other fail with it.

**Test.** `test_a_remove_that_is_refused_ends_no_job` in `tests/coordinator/test_halts.py`.
