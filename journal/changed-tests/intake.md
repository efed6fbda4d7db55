# Tests that changed when a server's intake was split from its disk's window

| Test | Change | Why |
|---|---|---|
| `store/test_line.py`, all of it | The simulated hardware moved to `hardware.py`. Its writes pass the real `Intake`, in pieces, and a commit takes 20 ms. A write to a dead server is made again at another. `Window.ask` replaces `enter` and `try_enter`. No bound changed. | The model must read a body as the wire does. |
| `store/test_streams.py`: a slow server gives way | The slow server answers twice, in 10 s, where it answered once in 5. The others hold two requests each. | A node now keeps two requests at each server. The first answer of one that is five times slower then takes 2.5 times as long as the others', and the second 5 times. So such a server is left one request later than before. |
| The same: a prompt server; a server without room | Two requests are answered first, and the second test offers 20 blocks and asserts that the refused request had 8. | The first two requests are single blocks. |
| `pilot/test_prefetch.py` | It gives the restore a name. | A new argument. |
