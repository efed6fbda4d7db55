# A template was a link, and members silently kept the old file under its other name

Found by a model testing the recent fixes. `input.nml` led to `ocean.nml`, and after `branch --template input.nml` a member read `visc=1` from one and `visc=0` from the other. A hard link was missed too. At a submission, the other name showed the unfilled template.

**Cause.** `put_files` in `store/tree_in.py` looked up [real names](put-misses-other-paths-and-names.md) only for files, and not for filled texts. A submission replaced the one name that it was given.

**Fix.** A branch's filled text has the real names of its template, like a put. At a submission, a template that is filled in its own place is filled under each name that it has in the input directory, and symbolic links to it stay. A link that leads out of that directory is replaced there as before, since members share its target.

The test then showed that a fetch wrote the filled text over the user's template. A snapshot listed only the first name of a put file with hard links, so the others passed for the job's work. It now lists them all.

**Test.** `test_a_template_is_filled_under_all_its_names` in `tests/end_to_end/test_put.py`.

**For users.** If a template was a symbolic or hard link and the job also read it under its other name, it saw the unfilled or old text there, so check those members.
