# A job that would have removed a file had its rows added to it

What was left of [emptied-file-is-appended-to](emptied-file-is-appended-to.md). A model testing the clients met it again, also with `shutil.rmtree(..., ignore_errors=True)`.

**Cause.** The file did not exist when the job was submitted, so `[ -f log ] && rm log; echo row >> log` makes one failed `stat` and one append. So does
`[ -f log ] || sleep 0; echo row >> log`, whose rows belong after the other job's. Which branch the program would have taken shows nowhere, and the fetch guessed.

**Fix.** `fetch` [asks](../fetching-rows.md) if such a file has appeared since the submission. `run` still appends: two overlapping `mpiexec` runs of that script keep both rows too.

**Test.** `tests/cli/test_shared_tables.py`.
