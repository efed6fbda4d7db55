# A slow producer's input did not reach the job

Found by a model testing the clients.

**How it showed.** In ksh93, `./gen | towline submit` ran the job with no input if `gen` took a second. So did `{ prepare > log; cat in; } | ...` in bash and dash.

**Cause.** An empty pipe was awaited only if it was a FIFO at some process's descriptor 1. ksh93's pipes are pairs of sockets, and a shell keeps its pipe under another number while a step is redirected.

**Fix.** A socket of mode 400, which is how ksh93 marks a pipe's reading end, is awaited. So is a FIFO that a shell holds only for writing, unless that shell is a caller.

**Rejected.** Waiting for any writer: a test harness or `ssh` holds its end for ever. Asking who made the socket: ksh93 may have replaced itself with the command.

**Test.** `tests/cli/test_jobs.py`, `test_a_pipe_is_awaited_though_...`.
