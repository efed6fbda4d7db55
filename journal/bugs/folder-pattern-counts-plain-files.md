# A job reads `run*/result`, you save `run_plot.py` while it waits, and the sound job reads FAILED

**Fixed.** `tests/client/test_listings.py::test_a_pattern_in_a_folders_place_takes_no_plain_file` fails without the fix.

Kind: sound job fails
Rank: 1
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else"
Trigger: A job from the stand-ins has a pattern in a folder's place, as in `cat run*/result` or `for d in mem*/`. While it waits, the user adds a plain file whose name begins alike, such as `run_plot.py` or `memo.txt`.
Expected: `COMPLETED`, since the pattern matches only folders, and gives the same words with that file.
Got: `FAILED`, "it listed ..., and so looked for .../run_plot.py in vain".
Cause: `_globs_of` in `programs/script_patterns.py` yields each part of a path as a pattern of its own, and forgets that more follows. `Listing.matched_ns` in `client/listings.py` then matches a name of any type.
Repeats: 5 of 5
Control: Passes if the file is named `new_plot.py`.
Made by: the check of listings, as 8ea7a053 left it. Release 1d6c495b completes the job.
Found by: a model testing the newest fixes

**Fix.** A pattern whose path goes on matches no plain file, be it the user's or another job's. A new folder still counts, whatever it holds.
