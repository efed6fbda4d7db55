# A job of the stand-ins reads `FAILED` for using a folder that the job before it made, if any name in the user's directory has changed in between

**Fixed.** `test_a_folder_that_has_yet_to_come_back_was_not_removed_by_the_user` in `tests/end_to_end/test_order_of_polls.py` shows it.

Kind: a sound job fails. It is a regression.
Rank: 1
Area: Chains
Promise: W5 and `docs/workflows.md`: a job with `--dependency` gets the changes of those that it follows, and fails only if one shared directory would have shown it something else.
Trigger: One job makes a folder. A later leg or a follower uses that folder itself, with `cd`, `[ -d ]`, `tar`, `cp -r` or `ls -d`, and writes nothing in it. In between, any name is made in the folder above on the user's side, by the user or by a poll that brings an earlier job back. The next poll finds both jobs ended. A chain of four short legs under a `squeue` loop met it with no user at all, in 3 runs of 4.
Expected: Both read `COMPLETED`, as under Slurm and with 1d6c495b.
Got: The follower reads `FAILED`: "it found .../out as it was at its submission, though it had been changed or removed by then". Nobody has removed it. By W5, every `afterok` job behind it then reads `FAILED` too.
Cause: `Judge._record_others` in `client/workflows/judging.py` records a job before those that it follows are back, so the folder is not here yet. `_touched_before` in `client/late_inputs.py` takes a missing path for one that the user has removed if it is in `submitted`, which holds all that is not `supplied`. `Tracked.to_inputs` in `store/tree_history.py` marks only files and links as supplied, so an earlier job's folder passes for the user's.
Repeats: Every time.
Control: With no new name in the directory, both read `COMPLETED`.
Made by: cd8df68c, "Count listings, tests, links and later reads as uses of a file"
Found by: a model testing the clients.

**Fix.** A folder that the inputs' history credits to an earlier job does not count as submitted, as its files did not.

**Other options.** Counting it once a poll has brought it would fail a sound job after the user has cleared away an earlier experiment's folder of that name.

**Cost.** As with such a file, no job fails for finding such a folder after the user has removed it.
