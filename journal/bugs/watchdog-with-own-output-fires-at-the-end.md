# A watchdog in `awk`, or in Python or Perl with an output file of its own, sees `tail -f` end with the script and takes its action

**Open.** `tests/known_issues/cases/watchdog-with-own-output-fires-at-the-end/` shows it.

Kind: loss
Rank: 2
Area: Ends
Promise: BS1
Trigger: `tail -f log | perl -e 'while (<>) { last if /NaN/ } unlink "restart"' >notes &`
Expected: The watchdog is killed, and the restart file stays.
Got: The job completes without its restart file.
Cause: `pilot/image/filters.py` ends the input of such a program so that it writes the lines that it holds. From outside it looks like one that makes a digest, which would be empty if it were killed.
Repeats: every time
Control: the same script without the trigger
Avoid: Put a watchdog's action inside its loop, where it finds the line.
Made by: 900076d3
Found by: the model that fixed this for shells
