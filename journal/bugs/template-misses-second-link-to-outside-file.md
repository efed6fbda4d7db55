# Two links lead to one namelist outside the input directory, and only the one that --template names is filled

**Fixed.** `test_a_template_outside_is_filled_under_each_link_to_it` shows it.

Kind: wrong answer
Rank: 3
Area: Jobs
Promise: `docs/jobs.md`, "The file's other names in the input directory, by links of either kind, show the filled text too"
Trigger: `namelist` and `fort.4` are both links to `../common/namelist`, and the job is submitted with `--template namelist`.
Expected: `seed=7` by both names.
Got: `fort.4` has `seed={member}`, and nothing says so.
Cause: `_under_real_names` in `src/towline/store/tree_in.py` seeks the file only in `scanned.inside`. For a target outside it replaces the named link by a file.
Repeats: 3 of 3
Control: Passes if the namelist lies in the input directory.
Made by: no fix
Found by: a model testing the newest fixes

**Fix.** Each link in the directory that leads to that file becomes a filled copy, as the named one did. The file outside stays as it is, also where a link to its folder shows it.
