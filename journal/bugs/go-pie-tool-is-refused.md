# A job fails for a Go tool that is built as PIE, though the manual exempts Go programs from the check of raw calls

**Fixed.**

Kind: sound job fails
Rank: 2
Area: Files
Promise: `docs/files.md`, "A script may call a static or Go tool" and "glibc, the sanitizers and Go programs are exempt" (F19)
Trigger: A script calls a tool built with `go build -buildmode=pie`, with or without cgo (Go 1.19). No fault is needed.
Expected: It runs.
Got: The job fails with "tool makes the system call getpid without the C library".
Cause: `_SIGN_OF_GO` in `host/raw_calls.py` is `\0.gopclntab\0`, and in such a binary the section is named `.data.rel.ro.gopclntab`.
Repeats: 2 of 2 with cgo, 1 of 1 without
Control: Passes without `-buildmode=pie`.
Made by: no fix. Release 1d6c495b does the same. Mending it alone would bring `go-pie-tool-dies-of-ignored-signal` into plain use.
Found by: a model testing the newest fixes

**Fix.** That name of the section is a sign of Go too. It came with [the fix for such a tool's signals](go-pie-tool-dies-of-ignored-signal.md).

**Test.** `test_one_that_is_built_as_pie_is_exempt_and_gets_its_own_signals` in `tests/files/test_unobserved.py`.
