# A job moves away a table that several members have appended to, and it silently stays in the directory for the next cycle

**Fixed.** `tests/end_to_end/test_rivals.py::test_a_table_that_polls_have_merged_gives_way_to_a_job_that_had_its_rows` fails without the fix.

Kind: wrong answer
Rank: 1
Area: Chains
Promise: W4 and B11; `docs/paths.md`, "`run` applies the job's changes to the input directory".
Trigger: Two unordered jobs of the stand-ins append to `table`. A third has `afterok` on both, and runs `mv table table.1`. When all are back, the next cycle appends to `table` and moves it to `table.2`. The table also stays after `towline run` of a script that submits such an array and follower.
Expected: `table` is gone after the third job, and `table.2` has only the next cycle's row.
Got: All read `COMPLETED`, with no note. `table` is still there, and `table.2` has the first cycle's rows too.
Cause: By reading: the second member's rows are merged into the file, which marks its record `is_merged`. `Planner.known` in `client/fetching/plan.py` never knows such a file, though it equals the follower's input, so `_goes` takes it for one that the user has changed, and leaves it. `follower-that-sorts-shared-table-fails` has the same cause.
Repeats: every time
Control: Passes if the second member follows the first.
Made by: no recent fix. 712c60c1 does the same, and 1d6c495b fails the follower before it runs.
Found by: a model testing the newest fixes

**Fix.** Before a fetch removes or replaces a merged file, it compares that with the job's input. If earlier jobs have appended to that input, and the file has its start and just its lines, it goes.

**A failed try.** The first form asked the record whether the file was merged and untouched since, and changed nothing: a poll retires its record when it is done.

**Options.** A comparison byte for byte would miss the usual case: a poll adds members' rows in the order of their ids, and the input has them in the order of their ends. Recording the file as the job's input would let the fetch change it in place, or link it to the new name, with its rows in another order than the job saw. So the file only counts as expendable, and the job's version is written whole.

**Cost.** Such a file is read once here and once from the stores. One whose parts are no lines, and came in another order, still passes for the user's. A user's edit that only reorders the appended rows is not told from a poll's order, so that order is not kept as `NAME.yours`.
