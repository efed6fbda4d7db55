# A pattern with `[^_]` is read the wrong way round, so a file that it leaves out fails the job, and one that it takes is missed

**Fixed.** Rows of `tests/client/test_listings.py::test_which_new_names_a_listing_was_after` fail without the fix.

Kind: sound job fails
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else"
Trigger: A bash script has `cat obs/[^_]*.dat`. While it waits, the user adds `obs/_b.dat`, or else `obs/b.dat`.
Expected: `COMPLETED` for the first, and `FAILED` for the second.
Got: The reverse. The second job silently lacks the file.
Cause: `listing_of` and `_matches` in `client/listings.py` give the pattern to `fnmatch`, for which only `!` negates.
Repeats: 2 of 2
Control: Both verdicts are right with `[!_]`.
Made by: the check of listings, as 8ea7a053 left it. Release 1d6c495b completes both jobs.
Found by: a model testing the newest fixes

**Fix.** A shell's or `find`'s pattern is rewritten for `fnmatch`. That covers `[^...]`, and the five common classes such as `[[:digit:]]`, which never matched. Python's patterns are left as they are.
