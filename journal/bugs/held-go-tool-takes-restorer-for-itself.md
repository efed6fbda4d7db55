# After a hold or a move, a dynamically linked Go tool takes Towline's restorer for its own program, and silently misses the file beside it

**Fixed by a rule.** No image holds a process that Towline traces (`pilot/image/isolation.py`), so none is ever restored untraced. `test_no_image_holds_a_dynamically_linked_go_program_so_it_keeps_the_submitters_paths` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: B11, a job that moves ends as an uninterrupted run does; `docs/files.md`, a script may call a static or Go tool that only reads files (F19)
Trigger: A dynamically linked Go tool is running when its job is held and released. It then calls `os.Executable`, and reads an optional file beside that path.
Expected: It reads `tool.conf`, or the job fails with the cause.
Got: The path is `.../towline/_native/towline-restorer`. The tool uses its defaults, and the job completes.
Cause: A restore leaves the tool untraced, so its raw `readlink` of `/proc/self/exe` gets the kernel's answer. `Tracer.follow_again` in `pilot/files/tracing/tracer.py` attaches only when the guard would refuse a path, which this is not. Its raw `getcwd` and `getpid` give the node's answers too.
Repeats: 3 of 3, at a site and on one machine
Control: Passes with no hold.
Avoid: Build the tool with `CGO_ENABLED=0`, so that no checkpoint holds it.
Made by: no fix. Release 1d6c495b does the same.
Found by: a model testing the newest fixes

For the same cause, `kill` ends such a tool with status 2 after a hold, where it should give 143. By reading, its signals to itself are lost then too, so
a garbage collection can hang beside a goroutine that spins. No fix was tried. The tracer would have to attach to every thread of such a process as a part of its restore.
