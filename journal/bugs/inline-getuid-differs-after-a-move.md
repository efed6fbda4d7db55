# After a move to another account, an inline `getuid` gave that account's id

It was the price of [letting `uv` run](rust-tool-is-refused-for-its-user-id.md): the C library kept the rank's first ids, and a call in assembly did not.

**Fix.** Rust tools hold such calls but hardly ever make them. So the node watches the call itself. Where a rank is restored under another account, the filter hands the six calls for user and group ids to the proxy
unless they bear Towline's mark. Those of glibc, and of static programs, whose results the tracer changes, go on. Any other ends the incarnation before it returns, and the job goes on at another site.
A kernel before 5.8 cannot hold a call, nor can one whose only seccomp listener a container has taken, so there the site is left as soon as the job has loaded such code. `syscall(SYS_getresuid)` had not been translated either, and now is.

| Option, by reasoning | Why not |
|---|---|
| Keep every job with such code under its first account | A script that once ran `uv` could never move between centres. |
| Answer with the first id | An inline `fstat` would still show the new owner, so the job's files would not seem its own. |

**Found on the way.** A node that could not follow a binary's calls broke the incarnation off as a fault of its own, instead of asking for another site as [the design](../raw-calls.md) says. The job could fail there
after three tries while another site would have run it.

**Test.** `tests/image/test_raw_calls.py`.
