# A notice that came while a move was hashing lost the written cut

Found by a model that tested the attempt at [move-builds-on-a-damaged-cut](move-builds-on-a-damaged-cut.md). No release has it. A job was drained from a site with a slow disk,
and its pilot then got 8 s of notice. The cut had been written within two seconds, but the job restarted from the checkpoint before it.

**Cause.** The nodes reported the cut only once the chunks that it reuses were hashed. The time for that was fixed when the cut was ordered, at up to 15 minutes.

**Fix.** The attempt is undone. Ending the hashing at a notice would not do: an unwarned kill in that time would still lose the cut. The older bug needs a disk that is damaged in silence.

**Test.** `test_a_move_reports_its_cut_...` in `tests/pilot/test_moves.py`.
