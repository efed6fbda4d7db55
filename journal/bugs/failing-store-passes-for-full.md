# A store whose disk gave errors could pass for a full one, and a job's older checkpoint was then deleted

Found by the simulation, with seed 10263 and four events: "the store at b is too full for its copy, which needs 0 MB", with 1 TB free.

**Cause.** A store that cannot write reports no free bytes. A repair was therefore allowed none, was refused as too large, and had room made for it.

**Fix.** A failing store's room counts as unknown, so a repair there has no limit and meets the real error. No room is made for a copy at such a store.
That second rule was tried alone first, and the seed still failed, probably because the refusal outlasted the store's errors.
Treating the site like one that has not been probed also passed the seed, but left the repair queued there, so it could not turn to a third site.

**Test.** `test_no_room_is_made_at_a_store_that_reports_none_only_because_it_fails` in `tests/coordinator/test_stuck_copies.py`.
