# A poll for the legs alone brings a leg back before its side job, whose rows are then lost from a table that both append to

**Fixed.** `test_the_side_jobs_that_a_leg_has_had_come_back_before_it` in `tests/client/test_workflow_queue.py` shows it.

Kind: loss. It is a regression: 1d6c495b keeps all rows.
Rank: 1
Area: Chains
Promise: W8, "All lines that jobs append to one file are kept"; W4 and `docs/workflows.md`, "Files appear oldest first"; `docs/batch-scripts.md`, each change "once and in order".
Trigger: With the stand-ins, a leg submits a side job, and a later leg gets that job's changes and builds on them. The user watches the model with `squeue -n model`, asks for one leg by its id, or ends the chain with `scancel -n model`, and only later asks about all jobs.
Expected: The directory ends as one shared directory would: the table has every row, and `mean.1` has moved.
Got: All jobs read `COMPLETED`. The side job's row never arrives, and `mean.1` is back beside its moved copy. If the leg moves the table away and begins a new one, the row is in both. If the side job rewrites a file and the leg appends to it, the file ends as the submitted text plus the leg's line, and the sound side job reads `FAILED`. If both rewrite it, both read `FAILED`.
Cause: `_entry_for` in `client/workflows/adopting.py` puts only the caller and the named dependencies into `Entry.follows`, so `_unended_up_to` and `_update` in `client/workflows/queue.py` do not bring back the side jobs in the leg's `inputs.had` first. `write_job` in `client/fetching/destination.py` takes all of `inputs.had` for applied under `replays`, so only the leg's own lines come, though `_note_lines` records the side job's as carried with them. The side job is then replayed on top of the leg, without those lines.
Repeats: 5 of 5 kinds of change, each time
Control: With a plain `squeue`, the directory is right.
Made by: the fix of `side-jobs-lose-rows`, which gave later legs their side jobs' changes
Found by: a model testing the clients

**Fix.** Before a job's files come back, the poll reads which jobs its inputs hold. Those that are still open in the ledger go into `Entry.builds_on`, and come back first, even with a higher id.

**Other options.** Adding them to `Entry.follows` would make a job that was cancelled while it waited stay `COMPLETING` for them.

**Cost.** One more read of the list of inputs for each job that follows another. A leg stays `COMPLETING` while a side job that it has had cannot come back.
