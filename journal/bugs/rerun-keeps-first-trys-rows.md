# A shared table keeps the rows of both tries of a job

What is left of [rerun-appends-after-its-first-try](rerun-appends-after-its-first-try.md), which a model testing the clients found.

**Open.** Two runs under `mpiexec` leave the same rows. To take the first try's out, a fetch would have to rewrite a file that other programs may be appending to, and would lose their rows.

**Tried and undone.** One entry in the ledger for all tries of a job, so that only new rows were added. That [lost rows](rerun-skips-rows-that-were-cleared.md) and
[took others' out](old-try-takes-others-rows-out.md).

**Test.** `tests/known_issues/test_programs.py`.
