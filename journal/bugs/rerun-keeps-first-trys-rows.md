# A shared table kept the rows of both tries of a job

What was left of [rerun-appends-after-its-first-try](rerun-appends-after-its-first-try.md), which a model testing the clients found.

**Cause.** To take the first try's rows out, a fetch would have to rewrite a file that other programs may be appending to. So it added the second try's, with a note, or with none if the first try was fetched last.

**Tried and undone.** One entry in the ledger for all tries of a job, so that only new rows were added. That [lost rows](rerun-skips-rows-that-were-cleared.md) and
[took others' out](old-try-takes-others-rows-out.md).

**Fix.** All tries share the receipt of the submission, which says whose rows each file got last. Another try's fetch then [asks](../fetching-rows.md), in any order.

**Test.** `tests/cli/test_shared_tables.py`, and `test_a_second_try_asks_...` in `tests/client/test_appending.py`.
