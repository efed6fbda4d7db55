# A poll for the last member of `--array=1-3%1` brings that leg back before the earlier ones, and their rows are lost

**Fixed.** `test_the_last_leg_of_an_array_brings_the_others_back_first` in `tests/end_to_end/test_order_of_polls.py` shows it.

Kind: loss. It is a regression: 1d6c495b keeps all rows, though out of order.
Rank: 2
Area: Legs
Promise: W8, W4 and `docs/workflows.md`, "Files appear oldest first"; `docs/batch-scripts.md`, "With `%1`, each member follows the one before".
Trigger: The user submits legs as `--array=1-3%1` through the stand-ins, and asks about the last with `sacct -j ID_3` before the others have been polled.
Expected: The table has rows 1, 2 and 3, and only `restart.3` is left.
Got: All read `COMPLETED`. The table has only row 3, and `restart.2` is back. If the legs rewrite one file, such as a counter or a restart file, all three sound legs read `FAILED`, and the last one's version is set among `NAME.yours` and `NAME.job-ID`.
Cause: `Queue.submit` in `client/workflows/queue.py` sets `Entry.follows` from `spec.needs`, which lacks the member before under `in_turn`, since only the coordinator adds that. So `_unended_up_to` and `_update` let the leg come back first. `write_job` in `client/fetching/destination.py` then takes the earlier legs' lines for applied, and `_note_lines` records them as carried. An array that a job submits is right, since its `call.follows` has it.
Repeats: every time
Control: With `sacct -j ID`, the directory is right.
Made by: the fix of `array-of-legs-starts-cold`
Found by: a model testing the clients

**Fix.** Each such member builds on the one before, as [a leg does on its side jobs](poll-brings-leg-back-before-its-side-job.md).
