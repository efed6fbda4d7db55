# A script builds its model with a library that it names by its full path, and the model silently loads the old build, or cannot start

**Fixed.** `test_a_library_that_is_needed_by_its_path_is_the_jobs_and_keeps_its_place_among_the_others` in `tests/end_to_end/test_rebuilt_libraries.py` shows it, and `test_libraries.py` has one with a move.

Kind: wrong answer
Rank: 2
Area: Software
Promise: `docs/paths.md`, "`$PWD` ... lead to the job's copy, and never to your directory itself" (F23); `docs/unchanged.md`, "What it cannot run rightly it refuses"
Trigger: A script runs `cc -shared -o libgrid.so ...`, `cc model.c $PWD/libgrid.so` and then the model. The library has no soname, so the model needs it by its absolute path.
Expected: "levels 75", from the new build. Or a refusal, as such a program gets at submission: "names the library ... by its path".
Got: Where the node sees the user's directory, the model loads an earlier build from there, prints "levels 30", and the job completes. With no earlier build (`FRESH=1`), or in the lab, the step ends with 127 and "cannot open shared object file" for a file that exists, and the script goes on.
Cause: `_load_binary` in `src/towline/pilot/software/starting.py` ignores `search.by_path`, which only a `dlopen` serves, with a stub. So the loader opens the absolute path unmapped. Only the client refuses such a program, and it never sees one that the job builds.
Repeats: 2 of 2
Control: Passes if the script links with `-L. -lgrid -Wl,-rpath,$PWD`.
Made by: no fix
Found by: a model testing what unchanged programs see

Such a program now starts as the loader's argument, and `--preload` gives it a stub whose soname is the path. The loader takes that for the library, and never opens the path. The stub alone would put the real library behind all others, and so change which of two definitions of a symbol wins. So the program's needs up to that library are preloaded too, in their own order. `LD_PRELOAD` was not chosen, since children would inherit it.

A loader before glibc 2.30 has no such option. There the job fails with the cause, unless the node has the same bytes at that path. That branch was not run. A program that is linked so at submission is still refused.

**For users.** On one machine, a program that a job linked with a library by its full path could run with the build from before the job, so check such results.
