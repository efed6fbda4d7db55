# A resumed job's fetch repeated the first job's lines

Found by a model testing the clients. After `rerun --from-checkpoint`, the file had lines 1 to 8 and then 1 to 14.

**Cause.** Appends were counted by job id, and the new job had inherited the old one's lines.

**Fix.** A job's status names the first job of its line, and a fetch counts them as one. That alone is wrong when the first
job's last lines were written after its checkpoint and come out differently. So the ledger keeps a hash of each appended range.
If the new version lacks those bytes, it replaces the file, and one with others' lines becomes `.yours`. A job that was resumed
before the upgrade names no first job. See [fetching-again.md](../fetching-again.md).

**Test.** `test_a_job_that_is_resumed_adds_only_its_new_lines` in `tests/cli/test_paths.py`, and `test_a_resumed_job_...` in
`tests/client/test_appending.py`.
