# Three legs of a chain rewrite their restart file before the upgrade and are polled after it, and the third and all later ones read `FAILED`

Found by a model testing upgrades. It came with [the verdict on stale versions](../stale-versions.md), and was in no release.

**How it showed.** Three legs each rewrote `restart` under `1d6c495b`, and were first polled after the upgrade. The third read `FAILED`, since "job 1 also wrote" that file.

**Cause.** The record of rivals took a job's ancestors from its inputs, where that release did not name them.

**Fix.** Such a job has had all that it follows, directly or not (`Rivals.note_ancestors`). The stand-ins take that from their ledger, and `wait` from the calls of a chain's jobs.

**Other options.** Doing so for every job whose inputs name none would pass a stale read after a mere `--needs`, which brings no files. So the stand-ins do it only for entries of an earlier release.

**Cost.** Polling such a leg reads the ledger's entries of its earlier ones.

**Test.** `test_legs_whose_inputs_name_no_earlier_ones_are_ordered_by_their_dependencies` in `tests/client/test_rivals.py`.
