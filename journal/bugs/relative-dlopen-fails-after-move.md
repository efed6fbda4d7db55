# relative-dlopen-fails-after-move

Found by a model testing the core. A job that had opened `./plugin.so` failed at its first move, unless its inputs lay below `/tmp`.

**Cause.** A restored process repeats its last questions with the old node's directory, which was judged as a path of the submitter's.

**Fix.** The proxy translates that directory, which also serves processes of older releases. A repeated question of today's processes never fails the job.

**Test.** `tests/end_to_end/test_submitters_files.py`.
