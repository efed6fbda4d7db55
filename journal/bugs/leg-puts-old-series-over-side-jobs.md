# Side jobs append to a delivered time series, and `run` ends by putting the last leg's untouched, older copy in its place

**Fixed.** `tests/client/test_fetching_again.py::test_an_input_that_a_delivery_has_cut_into_other_pieces_is_not_the_jobs_work` fails without the fix.

Kind: wrong answer
Rank: 1
Area: Delivery
Promise: `docs/paths.md`, "Left it alone ... Changed it: Yours stays", and D8: only a job that changes a delivered file replaces it.
Trigger: A chain of four or more legs has `--deliver '*.nc:...'`. Each leg's side job appends a record to `series.nc`, as `ncrcat` does, and ends before the next leg. No leg touches that file.
Expected: `series.nc` has all records.
Got: `run` exits 0, and `series.nc` lacks the last record. The whole one is `series.nc.yours`, with the note "a file of yours was in the way", and each further leg leaves another such file. If `DIR` is the submitted directory, it is the delivered copy that goes back. Through the stand-ins, every leg from the fourth reads `FAILED`: "it wrote series.nc, which another job or program also wrote".
Cause: `Merge._grow` in `store/tree_follow.py` gives the leg a file that is joined from two jobs' extents. The leg's delivery finds it delivered, and its output names it by one extent. `Item.is_same` in `client/fetching/view.py` compares extents, so `Planner._is_untouched` takes the file for the leg's own work. `look_of` in `store/tree_history.py` avoids extents for this very reason.
Repeats: every time, with `DIR` in the submitted directory or elsewhere
Control: Without `--deliver`, the file is right.
Made by: the fix of `side-jobs-lose-rows`. With 1d6c495b the second side job stays paused instead.
Found by: a model testing the clients

**Fix.** An input counts as untouched if the job's own record says that it was at most appended to, and its size, time and mode are the same. Extents decide only where that record is lacking. `Output` in `store/tree_join.py` made the same comparison for `--input-from` and `--needs`, and was mended too.

**Tries.** Comparing only size, time and mode would miss a file that the job rewrote and gave its old time, so the test has that case. The first form of the fix changed nothing: the download marked every delivered file as rewritten, so that its lines are not appended, and that hid the job's record. That mark now has a field of its own.

**Cost.** None that was measured.
