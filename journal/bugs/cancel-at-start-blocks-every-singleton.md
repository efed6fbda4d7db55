# A job is cancelled while it starts, and each later `singleton` job of that name fails with "every copy of the output of job 2 is destroyed"

Found by a model testing chains and connectors.

**How it showed.** A `singleton` job is cancelled after it is placed and before a rank runs. The user submits the script twice more. Both
fail with a false report of destroyed data. A job with `afterany` on the cancelled one fails in the same way.

**Cause.** Any job that had been placed was taken to have an output.

**Fix.** A job with no result passes on its inputs. See [the design](../merging-followed-jobs.md).

**Test.** `test_a_job_that_was_placed_but_has_saved_nothing_passes_on_its_inputs`, in `tests/coordinator/test_needs.py`.
