# An output was cached together with the wrong inputs

Suspected by a model reading the code, and shown on a real store, but not through a command. `--input-from` tells a job's results from the files that
it was submitted with by that job's inputs, which were cached under the output's root alone. So a second job with the same output, or the same job
once its lost inputs were back, was judged by the wrong ones.

**Fix.** The cache's key names both.

**Test.** `tests/coordinator/test_gathering.py`.
