# A pattern in a branch or function that does run is no longer checked, and the job completes without a match that you have added

**Fixed.** Two rows of `tests/client/test_listings.py::test_which_new_names_a_listing_was_after` fail without the fix.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: W10; `docs/workflows.md`: a name of yours counts if the job "has a pattern in its scripts" and "it matches". The fix's note admits a gap only under `nullglob` over an empty folder.
Trigger: A job of the stand-ins reads `obs/*.txt`. Inside an `if` or a `main()`, it writes the names of `obs/*.nc` to a list, or counts them with an array, and opens none. `obs/a.nc` exists, and the user adds `obs/b.nc` while the job waits.
Expected: It sees both files, or reads `FAILED`.
Got: `COMPLETED`, with a list of one name and a count of 1.
Cause: `_globs_at` in `client/listings.py` drops a pattern that `may_not_run` unless `_was_used`, once another pattern explains the listing. A shell's expansion alone uses no match.
Repeats: every time, for each form
Control: With the same commands at the top level, both jobs read `FAILED`.
Made by: f2edc080, the fix of `unused-pattern-fails-sound-job`. With c08c157d both jobs read `FAILED`; 1d6c495b has no such check.
Found by: a model testing the newest fixes

**Fix.** The lack of a trace shows that a pattern did not run only if its command would have looked at the files. So the pattern of an array, of `printf`, or of [a loop that opens nothing](unused-loop-fails-sound-job.md) counts again wherever it stands.

**Cost.** Such a pattern in a branch that is not taken can fail a sound job, with the file's name. That was chosen over a silent miss. A program of the job's own that takes names in a branch and opens none is still missed.
