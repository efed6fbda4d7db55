# A result that had gone never came again

Fixed, and never released. Found by a model that tested [following](../following-checkpoints.md).

**How it showed.** A result in a directory of `--writes` was deleted after a fetch. Fetching again exited 0 and wrote it nowhere. By the same rule, a file that `run` had shown at a checkpoint and that was then
removed did not come with the output, although the temporary deployment with the only copy goes at that moment.

**Cause.** The rule that `run` does not restore a removed *input* also caught results, once a record had them.

**Fix.** A missing result comes with each `fetch`, and with the output of `run`.

**Tests.** `test_fetching_again_restores_a_result_that_is_missing`, and `test_a_result_that_has_gone_since_it_was_shown_comes_with_the_output`.
