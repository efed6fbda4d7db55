# A rerun's rows were appended after those of the try that it repeats

Found by a model testing the clients.

**Cause.** Only whole files knew of `rerun_of`. The ledger took the first try's rows for another run's.

**Fix.** If the file is just as the fetch of the first try left it, the rerun's version replaces it. Otherwise the rows are added, with a note: nothing shows which
of the first try's rows are still there.

**First try.** All tries of a job shared one entry in the ledger, so that a shared table got only the rows that were new. That
[lost rows](rerun-skips-rows-that-were-cleared.md) and [took others' out](old-try-takes-others-rows-out.md), and was undone.

**Test.** `tests/client/test_appending.py`, `test_a_reruns_lines_take_the_place_of_its_first_trys`.
