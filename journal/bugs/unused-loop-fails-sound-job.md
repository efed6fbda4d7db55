# A loop over a pattern in a function or branch that never runs fails the job, if you add a match while it waits

**Fixed.** A row of `tests/client/test_listings.py::test_which_new_names_a_listing_was_after` fails without the fix.

Kind: sound job fails
Rank: 2
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else".
Trigger: A job of the stand-ins runs `cat *.nml`, and sources a file with a function that is never called and has `for f in *.nc; do gzip "$f"; done`. The user adds `grid.nc` while the job waits.
Expected: `COMPLETED`.
Got: `FAILED`, "it listed ..., and so looked for .../grid.nc in vain".
Cause: `_shells_globs` in `programs/script_patterns.py` takes every `for` as leaving no trace, though its body opens each name, and though a pattern with no match would have left a vain look for itself. So `_globs_at` in `client/listings.py` counts it as sure to have run.
Repeats: every time
Control: Passes with `gzip *.nc` in the place of the loop.
Made by: 4a450fed, the fix of `pattern-in-branch-misses-your-file`. With 712c60c1 the job completes.
Found by: a model testing the newest fixes

**Fix.** A loop is treated like a command's own pattern if its variable is a whole argument of a command that looks at files. A loop that only prints or tests the names still counts wherever it stands.
