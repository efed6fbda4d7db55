# A pilot ends while the coordinator is away and its site's store is read-only, and its job loses its work though two other stores are well

Found by a model that tested the stores, also at 1d6c495b. The cut failed with "Read-only file system", and the job ran again from its start.

**Cause.** `LastResort` turned to the next site only after a failure for want of room, and a read-only server still answers.

**Fix.** A failed cut records whether a store failed it (`CutProblem.by_store`), and any such failure turns to the next site. Turning after every failure was rejected:
ranks that are slow to park would then send their cut over a slow link, with a sound store beside them.

**Test.** `test_they_do_so_too_if_their_store_answers_and_has_room_but_takes_no_write` in `tests/coordinator/test_unasked_cuts.py`.
