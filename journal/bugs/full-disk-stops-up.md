# A store could not start on a full disk, so nothing could free it

Found by a model testing the operator's tools. After `down`, `up` failed with "database or disk is full" and stopped the whole site.

**Cause.** `PRAGMA auto_vacuum` writes even if it changes nothing, and every opening ran it. Also, closing the index deletes its log, in whose
room deletions had been recorded. The rows of a pack must go before the pack, so with no log nothing could be collected.

**Fix.** Opening an index that is up to date writes nothing. The index has a ballast, as the mirror has, which only commits that free room may
use. Were it open to all commits, the last writes to a filling disk would use it up. The supervisor writes its pid over the last one, since
truncating the file gave its block away.

**Cost.** 4 MB or more for each store server, up to a quarter of its index.

**Test.** `test_the_daemons_restart_and_remove_works_on_a_disk_that_others_have_filled` in `tests/cli/test_homes.py`.
