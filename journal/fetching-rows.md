# A fetch merges rows on proof, and otherwise asks

## The problem

When a job only appended to a file that others had changed too, a fetch guessed which rows were the job's and whether they belonged there. Three wrong answers were left after
four passes of fixes: [a dropped row](bugs/fetch-takes-owners-row-for-the-jobs.md), [a guarded `rm`](bugs/guarded-remove-keeps-earlier-rows.md) and [two tries](bugs/rerun-keeps-first-trys-rows.md).

## Options

| Option | Result |
|---|---|
| Never merge | Breaks `run \| tee -a log` and runs side by side, which were right. |
| Search more cleverly | Equal rows cannot be told apart by content. |
| Search, but only in order to refuse | Safe, but it asks in the ordinary case of many jobs that each add `done`. |
| A receipt in each folder's ledger | One file for every folder of the inputs, at each submission. |
| One receipt file for the submitted directory | Chosen. It lists the files that got rows, so the loss of a single ledger shows too. |
| Record fetches at the coordinator | It would see every account's fetches, but a fetch would have to write to the control store between its intention and its append. |

`client/fetching/merging.py` has the rule. The searches, seven functions, are deleted.

## What we learnt on the way

- **A file with the job's content and its time to the nanosecond needs no record.** Without that rule, a second fetch with a full home directory was refused though it had nothing to do. It
  applies only where the records fail: applied always, it dropped a row in a test in which two jobs' files had one time.
- **A receipt is blind to other accounts.** A colleague's fetch finds the file as submitted, and appends. The submitter's receipt then still says that nothing was added. So a fetch that has no receipt first
  [stamps the directory](bugs/colleagues-fetch-goes-unnoticed.md), and one that cannot save its records deletes the receipts.
- **A table that is deleted and made again** from one job's input may hold other jobs' rows, or the old file may have been moved back. The ledger now keeps the size and time at which fetches left it, and
  adds earlier rows again only if those still hold and both jobs were given the same table.
- **A killed append** is mended from its intention. We first asked whenever less than a page of rows was found, since the kill may have come just before the write and the rows be someone else's. That refused the
  tests in which a fetch is killed at some call, which is what the intention is for. Now bytes that lie exactly where the append was to begin count as its own, and equal rows further on make it ask.
  To go wrong, the kill must fall within the few system calls before that file's append, and the very next bytes that anyone adds must be the job's. An append that fails with an error, or was not reached,
  [leaves no such doubt](bugs/failed-append-takes-next-row.md).

## The property

`tests/client/test_rows_at_random.py` plays submissions, reruns, fetches of checkpoints, equal rows of the user's, deleted tables and lost records against a model that knows who wrote each row. 800 seeds
pass. Its first failures were the model's: rows that came once, and that the user or a rerun then removed, do not come back.
