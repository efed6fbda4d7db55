# A repeat failed with "nothing was submitted" while its job ran

Found by a model testing the core from outside. With the stores full, a workflow's second `submit --key` exited 1.

**Cause.** The client had to store the inputs to learn their digest, before it could ask about the key.

**Fix.** The dry run answers with the key's jobs. If it has some, the client works out the digests with a writer that stores nothing, and asks for a
comparison alone. A repeat also no longer has to fit the deployment's present limits.

**Tried and rejected.** Answering from the outline alone, which would pass changed inputs.

**Test.** `tests/cli/test_keys.py`, `test_a_repeat_needs_neither_its_sources_nor_a_store`.
