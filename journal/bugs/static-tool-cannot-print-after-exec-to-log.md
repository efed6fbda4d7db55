# A static tool that prints fails a batch script after `exec >log 2>&1`, or under `env -i`

**Open.** `tests/known_issues/cases/static-tool-cannot-print-after-exec-to-log/` shows it.

Kind: failure
Rank: 3
Area: Queue
Promise: BS1, F19
Trigger: `exec >log 2>&1; ./tool` in one job, and `env -i ./tool` in another. The tool is static, and prints one line.
Expected: Both complete, with that line in the log.
Got: Both fail: "log was changed without going through the C library", and the same of `slurm-2.out`.
Cause: `script_log_at` in `native/files/batch_script.h` picks the relay only for the script's own output files, and knows them from a variable. [The earlier fix](static-tool-cannot-print-to-a-batch-log.md) left this.
Repeats: 2 of 2
Control: Both complete if the tool is linked dynamically.
Avoid: Send the tool's output through a pipe, as in `./tool 2>&1 | cat`.
Made by: no fix
Found by: a model testing what the fixes left
