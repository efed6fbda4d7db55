# On one machine an installed library is a link to one that the job rebuilds, and the new build does not find the plug-ins beside the link

**Open.** `tests/known_issues/cases/rebuilt-linked-library-misses-its-plug-in/` shows it.

Kind: sound job fails
Rank: 3
Area: Software
Promise: `docs/software.md`, a job finds its libraries at the paths where you have them; B11
Trigger: This machine is the only site. `prefix/lib/libgrid.so` is a link to a file in the input directory, which the job changes. That library has the run path `$ORIGIN`, and calls `dlopen` for `libplug.so`, which lies in `prefix/lib`.
Expected: The plug-in is opened.
Got: `dlopen` fails. By reading, another `libplug.so` beside the target would be loaded in silence, and `dladdr` names the target's folder too. Release 1d6c495b found the plug-in, but ran the build from before the job.
Cause: The loader is given the job's file. `Starter._already_loaded` in `src/towline/pilot/software/starting.py` knows only that file's path, and not the link by which it was sought.
Repeats: 1 of 1
Control: Passes if the job leaves the library as it is.
Avoid: Give the library the absolute path of the plug-ins' folder as its run path.
Made by: 99208602
Found by: a model fixing linked-library-loses-its-origin

A table of origins in the proxy was not chosen: it is lost at a move, and one file may be loaded by two paths.
