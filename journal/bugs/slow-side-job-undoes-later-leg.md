# An early leg's side job ends late, and the chain silently goes on from that leg's state, without the later leg's

Found by a model that tried to break the fixes, and made by aadeb468. Each leg writes `state`, and submits a side job that packs it in place. The first leg's side job ends after the second leg's.

**How it showed.** It reads `year1`, and completes.

**Cause,** as the code then stood. `_wins` in `store/tree_follow.py` lets the later of two side jobs win. The second one's rewrite has replaced the leg's write in the history, so nothing shows that the late one has not had that leg.

**Fix.** `History.leg` records the leg whose version a side job has replaced. A side job that has not had that leg no longer wins.

**Test.** `test_a_late_side_job_does_not_undo_a_later_leg` in `tests/store/test_following.py`.

**Cost.** One more field for each path with a history.
