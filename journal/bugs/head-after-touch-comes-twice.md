# Unordered jobs each make a missing table with `touch` and then write its head, and it silently gets two heads

Found by a model that fixed the verdict on stale versions.

**How it showed.** Two jobs ran `[ -f table ] || { touch table; echo head >>table; }`. Both completed, and the table had two heads.

**Cause.** A look that a `touch` answered was forgotten. Such a job makes exactly the calls of a sound one that runs `[ -f log ] || touch log; echo rule >>log`, and [failing both](equal-first-lines-fail-appenders.md) turned sound jobs away.

**Fix.** The look is kept apart. It is excused only if the job's script, or one that it has read from its directory, shows that nothing but the `touch` depends on the test (`programs/name_uses.py`). `touch table; [ -s table ] || echo head >>table` makes no vain look at all, and is found in the same way. Either job still passes if the first lines differ.

**Cost.** Jobs with equal first lines fail if the `touch` is in a compiled program, or in a script outside their directory. Making the file before the submission avoids that.

**Test.** `test_a_head_that_follows_a_touch_does_not_come_twice_in_silence` in `tests/end_to_end/test_stale_names.py`, and `tests/client/test_listings.py`.

**For users.** Check for repeated heads in tables that unordered jobs made with `touch`.
