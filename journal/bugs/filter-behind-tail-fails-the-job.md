# A filter behind `tail -f` failed the job, and a lone `tail` lost lines

Found by a model that ran 18 ordinary scripts through `towline run`, and compared background work with the launchers of MPICH, Intel MPI and Open MPI. Those comparisons agreed.

**How it showed.** These held their slots for all of `--linger`, and then failed: `tail -f log | grep x &`, `timeout 1h tail -f log &`, and a lone `tail -f` or `sleep` in a script that begins with `exec > >(tee out)`.
Two others completed with a short copy: `tail -F log > copy &`, if the log was made in the last second, and `tail -f < log > copy &`.

**Cause.** The filter is no idle tool, and waits for a pipe that one holds open. For the short copies, a `tail` counted as caught up if it was at the end of its open files, not counting its standard input.

**Fix.** Once every awaited process on every node is an idle tool, or is blocked in a read of a pipe and has no such tool as a child, the lead has the tools catch up and kills them. The filters get the end of their input,
and are waited for like any other work. `timeout` around an idle tool is one too. A `tail` that follows names gets 1.5 s, and its standard input counts if it names no file.

| Rejected | Why |
|---|---|
| Killing the filter too | `grep > file` and `sort` still hold lines. |
| Ending the tools when their own rank exits | Another rank may still write to the log. |
| Ending a `sleep` that a shell waits for | `(sleep 1h; kill $$) &` would fire. Such a watchdog cannot be told from delayed work, so it still fails the job unless the script kills it. |

**Test.** `tests/image/test_background.py`, the last three.
