# A job submits 900 legs with `sbatch --dependency` while the queue is long, and the coordinator answers nobody for half a minute, so every running job loses its lease.

Found by the tester of work under stress.

**How it showed.** With 35,000 jobs waiting, a script submitted 900 dependent legs. `towline status` of another job had no answer for 30 s.

**Cause.** Each call with a dependency walked all jobs, since the catalog lacks those that users have not been shown yet.

**Fix.** A second small catalog holds those. The calls also [take turns](arrays-from-jobs-stall-all-jobs.md) with other work.

**Test.** `tests/coordinator/test_queue_calls.py`: `test_a_dependency_is_found_without_a_look_at_other_jobs`.
