# A script that has ended is kept running by its filters, if it is saved more often than every 10 s

**Fixed.** `tests/pilot/test_step_ends.py::test_cuts_do_not_keep_idle_filters_from_coming_to_a_standstill` fails without the fix.

Kind: hang
Rank: 3
Area: Scripts
Promise: `docs/batch-scripts.md`, "Whatever it leaves running at its end is killed" (BS2, B18)
Trigger: A batch script prints through a slow `while read` filter that has had a backlog, and leaves monitors behind. It has `--checkpoint-every 2s` or `8s`. No fault is needed.
Expected: The job completes soon after its last line.
Got: It reads `running` with no reason, and holds its slots. It was watched for over 2 minutes, and by the code this lasts for `--linger`.
Cause: `Filters._work_on_last_lines` in `pilot/image/filters.py` counts a pipe in `_least_unread` as work while its process is not `_is_reading`, which a parked one never is. So each cut changes the set, and `_wait_while` starts its standstill of 10 s afresh.
Repeats: 5 of 5, at a site and on one machine
Control: Passes with no cuts, after 21 s, and with a cut every 15 s.
Made by: 900076d3, which lets filters finish. Release 1d6c495b completes after 9 s.
Found by: a model testing the newest fixes

**Fix.** A look that is taken while the processes are parked, or next to such a one, neither counts as work nor starts the standstill afresh. It costs nothing.

**Tries.** Leaving out only the looks at parked processes passed the case in one run of two. The likely cause is a look that meets them on their way in or out.
