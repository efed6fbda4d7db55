# A watchdog behind `tail -f` that prints its alarm after its loop prints it when the script ends

**Fixed.** Such a program is [killed together with its `tail`](../background-processes.md#all-are-killed-together). `test_only_a_text_filter_behind_tail_sees_the_end_of_its_input` in `tests/pilot/test_step_ends.py` covers it.

Kind: broken promise
Rank: 3
Area: Ends
Promise: BS1
Trigger: `tail -f log | awk '/NaN/ { exit } END { print "blew up" }' >notes &`
Expected: `notes` is empty, as under Slurm.
Got: It has the alarm.
Cause: A [disarmed](watchdog-with-own-output-fires-at-the-end.md) filter may still write to what it has open. This one makes exactly the calls of `awk 'END { print NR }' >count`, whose output is kept.
Repeats: every time
Control: the same script without the trigger
Avoid: Print the alarm inside the loop, where it finds the line.
Made by: 900076d3
Found by: the model that disarmed such watchdogs
