# A job's directory has a colon or a space in its path, and its model runs without the library that it preloads by a relative path

**Fixed.** `test_a_colon_or_a_blank_in_the_directorys_path_loses_no_library` in `tests/end_to_end/test_rebuilt_libraries.py` shows it.

Kind: wrong answer
Rank: 3
Area: Software
Promise: `docs/unchanged.md`, "Libraries in `LD_PRELOAD`" run (P23)
Trigger: The job is submitted from a folder such as `1991-01-01T00:00` or `my run`, and sets `LD_PRELOAD=./fix.so` for its model.
Expected: "drew 42", as under `mpiexec`.
Got: The loader says on stderr that two pieces of a path of Towline's cannot be preloaded, the model runs without the library, and the job completes.
Cause: `_load_binary` in `src/towline/pilot/software/starting.py` replaces the entry with the file's absolute path, at whose colons and spaces the loader splits the list.
Repeats: 2 of 2
Control: Passes in the folder `1991-01-01`.
Made by: no fix
Found by: a model testing what unchanged programs see

If the file's path has a colon or a blank, the entry now stays as it was given, since the loader finds the job's file by it. Where it would not, as through a link that leads out, the job fails with the cause. A link in the run directory was not chosen: children inherit the variable, and a move leaves the link behind. A folder with a colon was split on the loader's search path too, and its libraries are now given by links.

**For users.** A job in a folder with a colon or a blank in its path ran without the libraries that it preloaded from there.
