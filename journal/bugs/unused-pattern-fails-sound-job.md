# A pattern in a function or branch that never runs fails the job, if you add a match while it waits

**Fixed.** Rows of `tests/client/test_listings.py::test_which_new_names_a_listing_was_after` fail without the fix.

Kind: sound job fails
Rank: 2
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else". `journal/what-a-listing-was-for.md` admits that the text does not show which commands ran.
Trigger: A job runs `cat *.nml`, and sources a file with a function that has `gzip *.nc` and is never called. So it is with `if [ -n "$POST" ]; then gzip *.nc; fi`. The user adds `grid.nc` while it waits.
Expected: `COMPLETED`.
Got: `FAILED`, "it listed ..., and so looked for .../grid.nc in vain".
Cause: `_applies` in `client/listings.py` counts every pattern of the scripts once a shell has listed the folder for any of them. It asks for a used match or a vain look for the pattern only if the folder is in doubt.
Repeats: 2 of 2, and once for the branch
Control: Passes without the function.
Made by: the check of listings, as 8ea7a053 left it. Release 1d6c495b completes the job.
Found by: a model testing the newest fixes

**Fix.** A shell's pattern that stands only in functions and branches counts if the job used a match, or looked in vain for the pattern itself. It also counts if no other pattern explains why a shell listed the folder.

**Options.** Asking for such a trace from every pattern would miss each loop under `nullglob` over a folder that was empty. The first form still missed [loops and arrays in branches](pattern-in-branch-misses-your-file.md).
