# A loop in a branch silently misses a file that you have added, if another loop with the same variable opens its files

**Fixed.** A row of `tests/client/test_listings.py::test_which_new_names_a_listing_was_after` fails without the fix.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: W10; `docs/workflows.md`: a name of yours counts if the job "has a pattern in its scripts" and "it matches".
Trigger: A job of the stand-ins runs `for f in obs/*.txt; do cat $f; done`. Inside an `if`, it lists `obs/*.nc` with another `for f` that opens none. The user adds `obs/b.nc` while it waits.
Expected: It sees both files, or reads `FAILED`.
Got: `COMPLETED`, with a list of one name.
Cause: `_variables_given_to_tools` in `programs/script_patterns.py` looks at the whole script, and not at the loop's body.
Repeats: every time
Control: With another variable in the first loop, the job reads `FAILED`.
Made by: by reading, 9c6dc695, which reopens this part of `pattern-in-branch-misses-your-file`. 712c60c1 has it too.
Found by: a model testing the newest fixes

**Fix.** Only the loop's own body is searched for a command that opens its files. It costs nothing.
