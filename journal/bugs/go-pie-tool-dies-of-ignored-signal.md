# A Go tool built as PIE without cgo dies of a signal that it ignores, and can hang in a garbage collection

**Fixed.**

Kind: wrong answer, hang
Rank: 3
Area: Files
Promise: `docs/files.md`, a script may call a static or Go tool that only reads files (F19); B11
Trigger: A tool is built with `CGO_ENABLED=0 go build -buildmode=pie`, and the job has `--raw-calls allow`, as Towline's refusal of that tool advises. The tool calls `signal.Ignore(SIGTERM)` and the script kills it, or it collects garbage beside a goroutine that spins. No fault is needed.
Expected: It runs to its end, and both statuses are 0.
Got: It dies with 143 in the first case, and hangs for good in the second.
Cause: Such a tool has an interpreter and so loads the shim, but sets all its handlers by raw calls. `_bypasses_shim` in `pilot/files/tracing/tracer.py` takes it for one that sets them through the shim. So its `tgkill(SIGURG)` becomes a stand-in, which `to_deliver` leaves as it is and the shim ignores. And `_keep_shims_handler` leaves the stand-in of SIGTERM at its default, so that one kills it.
Repeats: 3 of 3, on one machine
Control: Passes if the tool is built without `-buildmode=pie`.
Made by: be7388d4, the fix of `kill-misses-linked-go-tool`. c08c157d and release 1d6c495b pass.
Found by: a model testing the newest fixes

**Fix.** A program that has a loader and needs no library never calls the shim. The tracer treats it as a static one again.

**Cost.** The tracer looks at the program's file for each such call.

**Test.** `test_one_that_is_built_as_pie_is_exempt_and_gets_its_own_signals` in `tests/files/test_unobserved.py`.
