# redirected-log-is-absent

Found by a model reviewing the source's comments. With `>>model.log`, the job found no `model.log`.

**Cause.** The file that takes the command's output never went.

**Fix.** One that is appended to and has content goes if the job's command, code or text inputs name it. Always sending it was rejected: a log that grows would refuse repeats under a key, and parallel submissions. A job that finds it only by a pattern still misses it.

**Test.** `tests/programs/test_environment.py`.
