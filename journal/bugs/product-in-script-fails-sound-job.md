# A job with `a * b` in a script fails if its user saves a numbered file while it waits

Found by a model testing the newest fixes. It came with [the verdict on listings](listing-misses-your-change.md), and was in no release.

**How it showed.** A job runs `rm -f *.tmp; python3 model.py`, and `model.py` has `a * b`. Its directory holds `fig1.png`, and the user saves `fig2.png` while it waits. `(( m = n * 2 ))` in the shell script, with `cat *.nml`, does the same. It read `FAILED`: "it listed DIR, and so looked for DIR/fig2.png in vain".

**Cause.** `_FORMULA` in `programs/name_uses.py` knows only products without spaces, so `_globs_in` takes the lone `*` for a bare pattern, also in Python's text. `by_shell` in `listing_of` (`client/listings.py`) then blames it for the shell's listing, and all alike names count.

**Fix.** A pattern must be an unquoted word of a command in shell code, or a literal argument of `glob`. Other languages, here-documents and arithmetic give none. `programs/script_patterns.py` replaces the old reading, as [the decision](../what-a-listing-was-for.md) tells.

**Cost.** [Listings that the scripts do not explain](unexplained-listing-misses-your-file.md) pass in silence.

**Test.** `tests/client/test_listings.py`.
