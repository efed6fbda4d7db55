# An input that only a job's first try changed stayed changed after its rerun was fetched

Suspected from reading by the model that fixed [rerun-after-run-doubles-rows](rerun-after-run-doubles-rows.md), and then shown with `submit`, `fetch`, `rerun` and `fetch`.

**Cause.** A fetch to the submitted directory passed over every path that the job had left alone, whoever had written it since.

**Fix.** A file that is still as an earlier try's fetch left it gets the rerun's version. A file that only the first try made stays, as `fetch` removes nothing.

**Test.** `tests/client/test_appending.py`, `test_a_rerun_takes_back_what_only_its_first_try_changed`.
