# A deleted table came back with the rows of one job only

Found by a model testing the clients. Three jobs' rows were fetched, the table was deleted, and the same fetches brought only the first job's.

**Cause.** The fetch that made the file anew reset only its own entry in the ledger. So did one that found the file put back as it was submitted.

**Fix.** That fetch marks the other jobs' entries: their lines can now be only in the input that it has restored. Each job's next fetch looks for them there,
piece by piece, and adds the rest. A file counts as put back only if the ledger shows that lines were added to that very version.

**Rejected.** Dropping the other entries doubles the rows that a later job had in its input. Marking them whenever a file is as submitted would do so at every
first fetch, and bring back rows that the user had edited. A file that is merely shorter is [still believed](fetch-after-run-omits-lines.md).

**First try.** Lines that came again were recorded as one piece. After a second deletion the random test got those twice that another job's input held.

**Test.** `tests/client/test_appending.py`, `test_a_table_that_is_lost_...` and the next three; `test_jobs_that_share_a_table_...` in `test_fetching_at_random.py`.
