# On one machine a static tool reaches the input directory through an outside link, and silently reads the user's old file

**Fixed.** `test_a_static_program_reads_the_jobs_copy_through_the_nodes_own_links` in `tests/files/test_unobserved.py` shows it.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/paths.md`, an absolute path leads "to the job's copy, and never to your directory itself" (F23); static tools see the job's files, or the job fails (F19)
Trigger: This machine is the only site. A link outside, such as `~/current` or `/scratch`, leads to the input directory or to one above it, and the job was submitted by the real path. The job rewrites a file, and a static tool reads it through that link, by a path from a file such as a namelist.
Expected: 1991, as `cat` reads by the same path.
Got: 1990, from the user's own directory, and the job completes.
Cause: `RawPaths._find` in `src/towline/pilot/files/tracing/raw_paths.py` follows only the links that the job knows. It does not ask whether `reached`, which the node's own links give, lies in the submitted directory.
Repeats: 2 of 2
Control: Passes by the real path, and if the path is an argument.
Made by: no fix
Found by: a model testing what unchanged programs see

If a path is the node's own, `RawPaths.detour` now follows the node's links as the file library does. Where they enter a place of which the job has a copy, it looks the rest up afresh. A call that cannot be led there fails the job. It costs one more walk of each path outside that such a tool uses.

Asking only whether `reached` lies in the submitted directory was not taken: by then the kernel has followed the user's old links in that directory, and not the job's.

**For users.** If a static or Go tool read a file that its job had changed, by way of a link from outside to the input directory, check its results: it may have read your old file.
