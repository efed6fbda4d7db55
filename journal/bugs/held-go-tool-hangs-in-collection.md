# After a hold or a move, a dynamically linked Go tool hangs in a garbage collection beside a loop without calls

**Fixed by a rule.** No image holds a process that Towline traces (`pilot/image/isolation.py`), so none is ever restored untraced. `test_no_image_holds_a_dynamically_linked_go_program_so_it_keeps_the_submitters_paths` shows it.

Kind: hang
Rank: 3
Area: Files
Promise: B11; `docs/files.md`, a script may call a static or Go tool that only reads files (F19)
Trigger: A dynamically linked Go tool is running when its job is held and released. One goroutine then loops with no call, and another starts a collection.
Expected: The tool ends.
Got: It spins for good, and the job reads `running`. A tool in that state does not get to its `signal.Notify` either.
Cause: A restore leaves the tool untraced, so `_aim` in `pilot/files/tracing/tracer.py` no longer turns its raw `tgkill(SIGURG)` into the stand-in, and Go cannot interrupt the loop.
Repeats: 5 of 5, at a site and on one machine
Control: Passes with no hold.
Avoid: Build the tool with `CGO_ENABLED=0`, so that no checkpoint holds it.
Made by: no fix; it is left over by be7388d4. Before that it hung without a hold too.
Found by: a model testing the newest fixes
