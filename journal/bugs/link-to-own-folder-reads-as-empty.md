# A folder is reached through a link whose text is `.`, as after `ln -s . INPUT`, and the job silently finds it empty

**Fixed.** `test_a_path_may_end_on_a_link_to_its_own_folder` shows it.

Kind: wrong answer
Rank: 1
Area: Files
Promise: `docs/paths.md`: a link stays a link, all names of its target reach one file, and `$PWD` leads to the job's copy (F23, F24)
Trigger: A link has the text `.` or `./`, among the inputs or made by the job. An absolute path ends on it, as in `$PWD/INPUT/*.nc`, `find $PWD/INPUT/`, `cp x $PWD/INPUT/` or `cd INPUT`.
Expected: The folder in which the link lies, as without Towline.
Got: `ENOENT` from `open`, `opendir` and `chdir`, and from `stat` with a last slash, while `[ -d $PWD/INPUT ]` is true. A glob and Python's `glob` and `os.walk` give nothing, and the job completes with "total 0" for "total 30". Bash's `cd INPUT` falls back to the physical path, so a later `cd ..` goes one folder too high.
Cause: `native/files/mapping.c`. After `follow_link` the rest of the path is `.` with no slash before it. `take_steps` returns there, since that is the last part, and `put_real` joins the two, so `run/INPUT` becomes `run.`.
Repeats: 2 of 2
Control: Passes if the link's text is `../in`, which is the same folder.
Made by: no fix
Found by: a model testing what unchanged programs see

**Fix.** The rest of a path always begins with a slash, also after a relative link. Adding one only where the walk ends on `.` would have left that rule broken for the next early return.

**For users.** A folder behind a link whose text is `.` read as empty by its absolute path, as in `$PWD/INPUT/*.nc`.
