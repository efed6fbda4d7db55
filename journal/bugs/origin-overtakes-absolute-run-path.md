# A plug-in searches an absolute folder before `$ORIGIN`, and at a site it silently gets the library that lies beside it

**Fixed.** `test_a_plug_ins_absolute_run_path_comes_before_its_own_folder` in `tests/end_to_end/test_libraries.py` shows it.

Kind: wrong answer
Rank: 3
Area: Software
Promise: `docs/software.md`, "A job finds its programs, libraries, data and Python at the paths where you have them"
Trigger: A library that the program opens has the `DT_RPATH` `/abs/tuned:$ORIGIN`, and both folders hold a build of a library that it needs. The node does not see `/abs/tuned` itself.
Expected: The build in `tuned`, as on the submitter's machine.
Got: The other build, and the job completes.
Cause: The loader tries `DT_RPATH` unmapped, misses the absolute folder, and finds the file through `$ORIGIN` before Towline's links. `Search.is_hidden_by_rpath` in `src/towline/pilot/software/libraries.py` looks only at absolute entries, so no stub is made.
Repeats: 2 of 2
Control: Passes without `$ORIGIN` in the run path.
Made by: no fix
Found by: a model testing what unchanged programs see

The search [records that the loader would miss the absolute folder](rebuilt-library-is-not-loaded.md). If another entry of the `DT_RPATH` then holds a different file of that name, the plug-in is opened by a stub (`Search.is_overtaken`). That costs one stub for such a plug-in.

**For users.** A plug-in whose `DT_RPATH` has an absolute folder before `$ORIGIN` could get the build of a library that lies beside it.
