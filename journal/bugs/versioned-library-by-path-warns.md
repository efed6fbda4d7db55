# A program needs a library with symbol versions by a path such as `../lib/libgrid.so`, and each start prints a warning of the loader into its output

**Fixed.** `test_a_library_that_is_needed_by_its_path_has_its_symbols_versions` in `tests/end_to_end/test_rebuilt_libraries.py` shows it.

Kind: wrong answer
Rank: 3
Area: Software
Promise: B11, B12: the same output and files as without Towline
Trigger: The program was linked with `../lib/libgrid.so`, which has a version script and no soname. The job runs `./model >levels 2>&1`.
Expected: The file holds "75", as in release 1d6c495b.
Got: It begins with "/proc/self/fd/1023/...-towline-stub.so: no version information available (required by ...)", and the job completes.
Cause: `Links.preloads` in `src/towline/pilot/software/links.py` gives the stub the library's path as its soname, so the loader checks the program's version needs against the stub, which defines none. `Search.find` sends every need that begins with `../` that way.
Repeats: 2 of 2
Control: It passes if the symbols have no versions.
Made by: abeb42d9
Found by: a model testing recent fixes

A stub that stands for a path now defines the same versions as its library, for a program's needs and for a plug-in's. The loader checks the needs against the stub, and finds the symbols in the library. The versions are part of the name of the stub's folder, so a new build with other versions gets a new stub. It costs a walk of the versions' table for each library that is read.

A need that begins with `../` gets no stub at all if that path leads to the chosen file on the node's disk too (`Search._leads_to`). Such a program starts as in release 1d6c495b. That also spares it the refusal for a loader before glibc 2.30, which was not run.
