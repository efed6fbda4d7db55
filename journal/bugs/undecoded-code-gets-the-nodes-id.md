# Some code was never decoded, so its inline `getpid` gave the node's id

Found by a model that tested [the refusal of raw calls](../raw-calls.md), and repeated under real proxies.

**Cause.** A binary is decoded when the proxy finds it for a process. It was not asked for a program that is started as `/lib64/ld-linux-x86-64.so.2 PROGRAM`, nor for the libraries
that the site's loader finds by itself.

**Fix.** The proxy follows what a program or an opened library needs through the site's directories (`Search.admit_the_rest`). A process that the job has started through the loader reports what it has loaded,
before any of that code runs.

| Option, by reasoning | Why not |
|---|---|
| Read the loader's arguments at `exec` | It needs the loader's options, and mends only the first case. |
| Have every process report what it has mapped | That was the first plan. But Towline's `dlopen` must end in a jump, so that the loader sees the true caller, and nothing can run after it. It would also cost a request at every start. |

**Test.** `tests/image/test_raw_calls.py`.
