# A job tidies up with `/bin/rm`, and fails if its user has made a file that matches

Found by a model testing the newest fixes. It came with [the verdict on listings](listing-misses-your-change.md), and was in no release.

**How it showed.** A job runs `/bin/rm -f *.log`, as scripts do to get past an alias. The user has made `make.log` since the submission. It read `FAILED`: "it listed DIR, and so looked for DIR/make.log in vain".

**Cause.** `_IDLE` in `programs/name_uses.py` needs the bare word at the command's start. By its text it also misses `\rm` and `command rm`.

**Fix.** The scripts are split into commands, and a command is known by its last name, past a backslash or `command`. One that a variable hides gives no pattern. `programs/script_patterns.py` replaces the old reading, as [the decision](../what-a-listing-was-for.md) tells.

**Cost.** [Listings that the scripts do not explain](unexplained-listing-misses-your-file.md) pass in silence.

**Test.** `tests/client/test_listings.py`.
