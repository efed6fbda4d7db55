# A pattern that a command prints hides behind one that the script shows

**Open.** Found by a model testing the known bugs.

**How it showed.** After `rm -f obs/*.tmp`, `cat $(cat wanted)` misses a file that the user has added, and the job completes.

**Cause.** The script's own shell lists the folder for both, with the same calls.

**Fix.** None. Recording which shell has listed [mended the other shapes](pattern-hides-another-listing.md). Counting every `$(...)` as a hidden pattern would fail most scripts with a pattern for any file that their user saves.

**Test.** `tests/known_issues/test_stale_inputs.py`.
