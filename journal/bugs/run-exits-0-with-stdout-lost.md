# `run` exited 0 with the program's stdout lost

Found by a model testing the clients. With stdout on a full disk and the result printed last, `run` exited 0 and deleted the deployment.

**Cause.** A failed write only cancelled the job. If the program had exited already the job completed, and the exit status came from its state alone.

**Fix.** `Attendant.wait` returns whether all output was shown. If not, for whatever cause, `run` exits 1, keeps a temporary deployment and prints the
`logs` command. That also covers a reader that stalls for the 5 s after a cancel.

**Tried and rejected.** Letting the home go after EPIPE, so that `run | head` leaves nothing behind. `run | gzip > out.gz` on a full disk gives the
same EPIPE, so the data stays.

**Test.** `tests/cli/test_run.py`, `test_output_that_cannot_be_written_fails_the_run_and_is_kept`.
