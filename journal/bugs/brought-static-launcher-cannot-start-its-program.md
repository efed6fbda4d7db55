# A static launcher in a brought folder starts the program or script beside it, and at a site the job fails

**Fixed.** No release had this bug.

Kind: sound job fails
Rank: 2
Area: Files
Promise: `docs/software.md`, a job finds its programs at the paths where you have them; B11
Trigger: A static or Go tool lies in a folder of `--bring`, finds its own folder by `/proc/self/exe` or `getcwd`, and starts a dynamically linked program or a script there. The site lacks the folder. No fault is needed.
Expected: The program runs, as it does in release 1d6c495b.
Got: `execve` gives `EIO`, and the job fails with "a process used .../tools/model without going through the C library".
Cause: `RawPaths.as_submitted` in `src/towline/pilot/files/tracing/raw_paths.py` now gives the tool the submitter's path of a brought folder, in place of the node's. `RawPaths.detour` does not lead an `execve` of a brought file that is not static, and `check` raises `Unmapped`. The same file starts by a relative path. `docs/files.md` has a limit for a command "that differs at the site", but this job ran before.
Repeats: 3 of 3
Control: Passes if the launcher is linked dynamically, or lies in the input directory.
Made by: c6b47fe6
Found by: a model testing the newest fixes

**Fix.** Where the node has no like file at that path, the tracer asks the question that the shim asks at `exec`, and rewrites the call's file, arguments and variables by the answer (`pilot/files/tracing/brought_starts.py`). So the program starts with the libraries that it had, and a script with its interpreter. Only calls that used to fail the job take this way.

Leading the call to the node's copy, as release 1d6c495b did in effect, was rejected: the program would run on whatever libraries the site has under those names.

**Cost.** Each such start leaves about 12 KB mapped in a parent that uses `vfork`. The job still fails if the tool has closed Towline's descriptors or is not traced. If the tool clears the environment, a program's `argv[0]` is the path of the node's copy, as in that release.

Test: `test_a_static_launcher_starts_the_brought_program_and_script_beside_it` in `tests/end_to_end/test_left_behind.py`.
