# Some code is never decoded, so its inline `getpid` gives the node's id

Open. Found by a model that tested [the refusal of raw calls](../raw-calls.md), and repeated under real proxies.

**Cause.** A binary is decoded when the proxy finds it for a process (`pilot/software/view.py`, `pilot/files/raw_calls.py`). It is not asked for a program that is started as
`/lib64/ld-linux-x86-64.so.2 PROGRAM`, nor for the libraries that the site's loader finds for a site's own command. An inline `getpid` there is not refused, and nothing says so.

| Option, by reasoning | Why not yet |
|---|---|
| Read the loader's arguments at `exec` | It needs the loader's options, and mends only the first case. |
| Work out a site command's libraries in the proxy | A second search that must agree with the site's loader. |
| Have each process report what it has mapped, at its start | It would mend both, but needs C and a request at every start. |

**Test.** `tests/known_issues/test_indirect_ways.py`.
