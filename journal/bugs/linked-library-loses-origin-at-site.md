# At a site a plug-in is opened by a brought link to a build in the input directory, and does not find its neighbours by $ORIGIN

**Open.** `tests/known_issues/cases/linked-library-loses-origin-at-site/` shows it.

Kind: sound job fails
Rank: 3
Area: Software
Promise: `docs/software.md`, a job finds its libraries at the paths where you have them; B11
Trigger: `prefix/lib/libgrid.so`, in a folder of `--bring`, is a link to a file in the input directory. That library has the run path `$ORIGIN`, and needs `prefix/lib/libdep.so`. A program or `ctypes` opens it by the link, at a site.
Expected: It loads, as it does without Towline.
Got: "libdep.so: cannot open shared object file", and the job fails.
Cause: By reading, `Search._with_origin` in `pilot/software/libraries.py` keeps the link's folder as the origin only on one machine, and only for a link on the node's own disk.
Repeats: 3 of 3
Control: Passes if the folder holds a copy.
Avoid: Put a copy in the brought folder, in place of the link.
Made by: no fix. Release 1d6c495b does the same, and 5544b51c mended it only for one machine.
Found by: a model testing the newest fixes

No fix was tried. At a site the link lies in the bundle, which that search does not look into for links.
