# opx, cxi and psm3, by their source

The tester of what runs inside the ranks compared Towline's settings with libfabric 2.3.1. There was no hardware, so opx and cxi remain untried.

| What the source shows | Outcome |
|---|---|
| opx opens no domain without a memory monitor (`opx_tid_cache_setup`), and Towline turned that off. | Mended. opx gets `memhooks` and a cache. `userfaultfd` would start a thread, which a port may not, and opx takes no other that a variable can name. `tests/network/test_choice.py` checks the settings. Whether it then opens needs hardware. |
| opx does not share out a card by `MPI_LOCALRANKID`. Each port takes a whole context unless `FI_OPX_CONTEXT_SHARING` is set. | The comment was wrong, and is mended. A rank whose port does not open stays on TCP, and a site may set that variable. Making it the default needs hardware. |
| opx reads its driver's version with `popen`, which a port may not call. | Before Linux 6.5 that only turns TID off. A build with GPU support opens no endpoint, fails the check, and leaves the node to the next provider. Not mended: it needs a port that can start processes, and hardware. |
| cxi maps the buffer of each receive and long send, and relies on the cache that Towline turns off. | It costs speed only. Turning the cache on needs hardware. |
| cxi's `hybrid` mode takes 108 MB for each rank, which the rank's limit leaves out. | Smaller buffers need hardware. Whether placement leaves room for them has not been checked. |
| psm3 aborts when a connection times out. | That would count as a crash of the provider, so the job would restart on TCP. It needs hardware to see. |
