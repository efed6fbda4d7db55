# A static or Go launcher sets LD_LIBRARY_PATH, and no dynamically linked program that it starts can run

**Open.** `tests/known_issues/cases/static-launcher-sets-library-path/` shows it.

Kind: sound job fails
Rank: 2
Area: Software
Promise: `docs/files.md`, a script may call a static or Go tool (F19); B13
Trigger: A static tool replaces or removes `LD_LIBRARY_PATH` and starts any dynamically linked program, even one without MPI, as in `busybox env LD_LIBRARY_PATH=$PWD/lib /bin/echo`. On one machine or at a site.
Expected: The program runs.
Got: "/bin/echo: error while loading shared libraries: libmpi.so.12: cannot open shared object file", and status 127. Towline says nothing, and a script that does not check goes on and completes.
Cause: `LD_PRELOAD` holds Towline's libraries (`src/towline/pilot/fabric/environment.py`), which need `libmpi.so.12` and find it only by `LD_LIBRARY_PATH`. The file library mends that variable at each `execve`, and the tracer does not. The test of c6b47fe6 for this very command runs without those libraries.
Repeats: 4 of 4
Control: Passes with the dynamically linked `env`, and if the tool adds to the variable.
Avoid: Have the tool add to `LD_LIBRARY_PATH`, or set it before the tool starts.
Made by: no fix
Found by: a model testing the newest fixes

No fix was tried. The tracer rewrites the environment only for an `execve` of a brought program (`BroughtStart`). It would have to do so for every `execve` of a static tool, by the rules of `with_pins` in `native/image/environment.c`, and that changes how each child of such a tool starts.
