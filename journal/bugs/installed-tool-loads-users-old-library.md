# On one machine a tool outside the job has its run path in the input directory, and silently loads the user's old library

**Fixed.** `test_a_program_outside_whose_run_path_is_the_jobs_folder_gets_the_jobs_build` and `test_a_link_outside_leads_the_loader_to_the_jobs_build` in `tests/end_to_end/test_rebuilt_libraries.py` show it.

Kind: wrong answer
Rank: 3
Area: Software
Promise: `docs/paths.md`, an absolute path leads "to the job's copy, and never to your directory itself" (F23)
Trigger: This machine is the only site. A program without MPI lies outside the input directory, and finds a library in it by its run path, or by an entry of `LD_LIBRARY_PATH` that is a link to it. The script rebuilds that library. A `dlopen` of an outside link to the library does the same.
Expected: "levels 75", from the new build.
Got: "levels 30", and the job completes.
Cause: `_load_binary` in `src/towline/pilot/software/starting.py` leaves a site's program to the loader unless an entry of `LD_LIBRARY_PATH` is, as written, in the job. It looks at no run path, and follows no link of the node's.
Repeats: 2 of 2
Control: Passes if the script also exports `LD_LIBRARY_PATH=$PWD`.
Made by: no fix
Found by: a model testing what unchanged programs see

The run path was mended with [the rest of its kind](rebuilt-library-is-not-loaded.md). The search now also follows the machine's own links up to where they enter the job's files (`View.past_nodes_links`), and a site's program is left to the loader only if none of its needs, at any depth, is sought there. On one machine it costs an `lstat` for each path that is searched, and a walk for each folder.
