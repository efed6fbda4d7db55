# `put` of an edited template gives the members of `branch --template` the unfilled text, and says nothing

Found by a model testing what the fixes left. `branch spin --name gyre --array 1-2 --template nml`, and then `put gyre:1-2 nml`.

**How it showed.** "jobs 2-3 have nml, from now on". Both members read `seed={member}`, and complete.

**Cause,** as the code then stood. A branch does not record its templates, so `_refuse_unmade` in `client/putting.py` has nothing to check. [The earlier fix](put-replaces-filled-template-with-raw-one.md) left this.

**Fix.** Each member of a branch records its templates and columns beside its parent's. The check also covers a link to a template.

**Test.** `test_a_branchs_template_is_not_put_unfilled` in `tests/end_to_end/test_put.py`.

**For users.** If you put a template into the members of a branch, they got its placeholders unfilled: check their results.
