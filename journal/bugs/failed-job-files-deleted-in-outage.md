# A failed job's files were deleted while the second site was away

Found by a model testing storage and the control plane. The program exited 1 during an outage of over `patience_s`. `fetch` then exited 0 with only
the inputs.

**Cause.** A failed exit was concluded once its copy was overdue, without the test for being in reach that a successful exit got. The lead likewise
gave up storing a failed job's files after `patience_s`.

**Fix.** Both wait as for exit 0, and the reason shows the failure meanwhile. If the only copy is out of reach, the job fails with the loss named, and
the copy is kept in case it returns. See [one-end-for-every-job.md](../one-end-for-every-job.md).

**Tried.** With the lead waiting, the failure was at first excused and the job run again, since any `Stalled` report counted as a disturbance. A stall
for want of a store no longer does.

**Test.** `tests/coordinator/test_halts.py`, `test_an_exit_waits_...` and `test_a_failed_job_waits_on_its_nodes_...`.
