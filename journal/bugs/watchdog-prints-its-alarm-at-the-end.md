# A watchdog behind `tail -f` that prints its alarm after its loop prints it when the script ends

**Open.** `tests/known_issues/cases/watchdog-prints-its-alarm-at-the-end/` shows it.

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
