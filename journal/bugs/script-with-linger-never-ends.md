# A batch script that is given `--linger` never ends

**Fixed.** `test_a_script_with_linger_ends_with_what_it_has_left` shows it.

Kind: hang
Rank: 1
Area: Ends
Promise: B2, J34; `docs/jobs.md`, "If a process outlasts `--linger`, the job fails". `docs/batch-scripts.md` names `--linger` as the limit for a script's filters.
Trigger: `towline run --linger 3s job.sh`, for any Slurm or PBS script that exits 0, even one of only `echo hi`, and any time but 0.
Expected: The job completes when its script ends.
Got: It reads `running` for ever, with no reason, and keeps its slots. No `after` step runs. `--fail-if-stuck` does not end it.
Cause: With a `--linger`, `planned_steps` in `protocol/steps.py` has the script's leftovers awaited. Towline's own copier (`native/launcher/script.c`) is always among them, and never ends by itself. `Leftovers.wait` in `pilot/image/leftovers.py` takes it for working, while `names_of` leaves it out. So `awaited` stays empty, and `limit_wait` never begins.
Repeats: every time (over 20 runs), and in release 1d6c495b
Control: Passes without `--linger`, or with `--linger 0`.
Made by: no fix. The copier came with d5587174, and the release has it.
Found by: a model checking a record of the core under faults

**Fix.** The copier counts as an idle tool does: it keeps nobody waiting, and is ended last. The look for filters that only wait behind `tail -f` had the same mistake, and would have failed such a script once `--linger` was up.
