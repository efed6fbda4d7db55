# A pattern's variable has a default or a backquoted part, and a file that the true pattern does not match fails the job

**Fixed.** Rows of `tests/client/test_listings.py::test_which_new_names_a_listing_was_after` fail without the fix.

Kind: sound job fails
Rank: 2
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else"
Trigger: A script has `if [ -z "$CASE" ]; then CASE=ctl; fi; cat obs/${CASE}_*`, and is submitted with `CASE=exp`. The user adds `obs/ctl_b`. Or it sets `M` to `m` and a backquoted `printf` that gives `01`, reads `obs/$M*`, and the user adds `obs/m02_a`.
Expected: `COMPLETED`, since neither file matches.
Got: `FAILED`, "it listed .../obs, and so looked for .../obs/ctl_b in vain".
Cause: `with_known_values` in `programs/script_patterns.py` takes a variable's one assignment for its value, also if that is conditional. `WORD` ends at a backquote, so the value is cut to `m`. By reading, `M+=$i` is missed too.
Repeats: 3 of 3, for each form
Control: Passes with `${CASE:-ctl}` and `$(printf ...)`.
Made by: the check of listings, as 8ea7a053 left it. Release 1d6c495b completes the job.
Found by: a model testing the newest fixes

**Fix.** A value that is set in an arm of an `if` or a `case`, or after `&&` or `||`, is known only in that arm. One with a backquote or a `+=` is unknown. `programs/shell_branches.py` finds the arms.

**Cost.** A pattern with such a variable is not checked, even if the default did apply: see [unexplained-listing-misses-your-file](unexplained-listing-misses-your-file.md).
