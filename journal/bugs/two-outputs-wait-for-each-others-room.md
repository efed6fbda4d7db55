# Two jobs end together at two sites, each output fills the room for the other's second copy, and neither ever completes, though they would one after the other

**Open.** `tests/known_issues/cases/two-outputs-wait-for-each-others-room/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 3
Promise: B2, and docs/storage.md: "Such outputs take turns, as many at once as fit with their second copies." It is row C26 of known.md, now shown.
Trigger: Two sites with quotas of 190 MB. A job at each writes 100 MB and ends at the same moment. The user removes each job as it completes.
Expected: One completes, and after its removal the other.
Got: Both read `paused`, "the store at b (a) is too full for its copy", for all of 200 s with `patience_s = 15`. Raising a quota, or throwing one result away, is the only way out.
Cause: An output's first try takes no turn (coordinator/state/storage/output_turns.py), and an output that is stored is never taken back. journal/room-for-outputs-and-repairs.md admits it under "Left", but the known issues do not.
Control: The second job ends 8 s later. It waits for room, and both complete.
Found by: a model testing the operator's tools
