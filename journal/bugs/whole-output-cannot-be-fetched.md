# A whole output could not be fetched once the inputs were gone

Found by a model testing the core. The inputs' two sites were wiped. `logs` and `cat` worked, and `fetch` failed for good.

**Cause.** A fetch always read the inputs' tree, to tell the job's changes.

**Fix.** Without that tree every file counts as the job's work, and links' targets are copied. In the submitted directory that
would set the user's edits aside, so there it is done only if the inputs are lost, with a note. While they are just out of
reach, the refusal says to try again or fetch elsewhere.

**Test.** `test_an_output_can_be_fetched_though_...` in `tests/cli/test_paths.py`.
