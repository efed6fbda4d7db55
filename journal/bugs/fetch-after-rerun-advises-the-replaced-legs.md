# After a rerun, `fetch` advised fetching the replaced legs

**Fixed.** A model testing the operator's tools found it.

**Cause.** Of four walks over a chain, only some left out replaced tries, and none left out what only those had submitted.

**Fix.** `Chains.after` is the one walk, and leaves out both. So `wait` no longer waits for the later legs of a discarded try either.

**Test.** `test_replaced_tries_and_spare_jobs_do_not_count` in `tests/coordinator/test_chain_places.py`.
