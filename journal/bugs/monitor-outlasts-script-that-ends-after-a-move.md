# A script that ends just after a move is kept running for 15 minutes by a monitor from a here-document

**Fixed.** `tests/pilot/test_step_ends.py::test_a_monitor_is_not_spared_if_the_script_ends_just_after_a_move` fails without the fix.

Kind: hang
Rank: 3
Area: Scripts
Promise: `docs/batch-scripts.md`, "Whatever it leaves running at its end is killed" (BS2, B18)
Trigger: A batch script has started an endless monitor with `bash <<END &`. It is restored, and ends within a quarter of a second, as when it waits for a stop file that is put.
Expected: The monitor is killed and the job completes at once, as it does without the move.
Got: The job reads `running` with no reason and holds its slots, while the monitor writes on. By the code that lasts for `--linger`; it was watched for over a minute. A script that ends within a quarter of a second of starting the monitor meets the same.
Cause: `Filters.watch` in `pilot/image/filters.py` first looks after 0.25 s at which pipes have ended before the script, and `pilot/image/processes.py` saves that knowledge only once the script has exited. So the monitor passes for a filter at its last lines.
Repeats: 3 of 3, and once under random faults.
Control: Passes if the script runs for 2 s more.
Made by: 900076d3, which lets filters finish; 85f66e33 mended only moves after the script has exited. It passes under 1d6c495b.
Found by: a model checking a record of load under faults

**Fix.** Each image of a script now holds what the node knows of its pipes, and not only the image of one that has ended. A monitor that is started in the script's last quarter of a second is still missed: [late-monitor-outlasts-its-script](late-monitor-outlasts-its-script.md).

**Cost.** A cut of a batch script looks once at each descriptor of the script's processes.
