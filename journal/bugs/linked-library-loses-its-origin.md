# On one machine an installed library is a link to a build in the input directory, and no longer finds its neighbours by $ORIGIN

**Fixed.** `test_a_library_has_the_folder_of_the_link_to_it_for_its_origin` in `tests/end_to_end/test_rebuilt_libraries.py` shows it.

Kind: sound job fails
Rank: 3
Area: Software
Promise: `docs/software.md`, a job finds its libraries at the paths where you have them; B11
Trigger: This machine is the only site. `prefix/lib/libgrid.so` is a link to a file in the input directory. That library has the run path `$ORIGIN`, and needs `prefix/lib/libbase.so`. A program loads it by the link, with a run path, `LD_PRELOAD` or `dlopen`.
Expected: The program runs, as in release 1d6c495b. The loader takes `$ORIGIN` of a library from the path by which it was found, with no link resolved.
Got: "error while loading shared libraries: libbase.so", and the job fails. By reading, another `libbase.so` beside the target would be loaded in silence.
Cause: `Search._past_links` in `src/towline/pilot/software/libraries.py` replaces the link's path by its target's, which then serves as the library's origin.
Repeats: 4 of 4
Control: Passes if the folder holds a copy.
Made by: 99208602
Found by: a model testing the newest fixes

If the link leads to the same bytes as the job's copy holds, the search now keeps the link's path, as release 1d6c495b did. Otherwise the job's build is loaded, and its needs are sought from the link's folder (`Search._with_origin`). The loader is kept from the target's folder: a program starts with that library's `DT_RPATH` switched off, and a plug-in is opened by a stub. The test has another `libbase.so` beside the target.

It costs a comparison of the two files for each search that meets such a link. What the job's build [opens later by `$ORIGIN`](rebuilt-linked-library-misses-its-plug-in.md) is still sought beside the target.
