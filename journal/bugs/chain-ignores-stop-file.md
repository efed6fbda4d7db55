# The user makes the stop file that each leg looks for as it starts, and the chain runs to its end with no warning.

**Open.** `tests/known_issues/cases/chain-ignores-stop-file/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: workflows.md: a job reads `FAILED` if "It looked in vain for a file that was made after its submission".
Trigger: A script that submits itself begins with `[ ! -e STOP ] || exit 0`. It goes through the stand-in. The user makes `STOP` while the first leg runs.
Expected: The second leg stops, or a leg fails or warns and names the file.
Got: All three legs run and read `COMPLETED`, and nothing names `STOP`.
Cause: client/late_inputs.py:66 looks only for files made since each leg's own submission, but a leg's directory dates from the first submission of the chain (client/workflows/queue.py:206). The code was read, and the effect was seen.
Repeats: 2 of 2
Control: With `towline put`, the chain stops.
Known: no. `stand-in-job-misses-late-input` admits edits and new files in subfolders, but not a new file at the top.
Fix: Count from the first submission of the chain, as `run` does.
Found by: the tester of chains and connectors
