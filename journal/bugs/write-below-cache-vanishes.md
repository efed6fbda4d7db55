# A result that a script saved below `.cache` was dropped in silence

Found by a model that ran the known bugs. `cp` got `EROFS`, the script did not look, and the job completed.

**Cause.** Every change below such a folder was taken for that of a cache's owner, which does without it.

**Fix.** A tool that copies files owns no cache, so there the job fails and names the path. Any other program still gets `EROFS`, as the
manual promises, but the job's `reason` names the first five paths, also after a move, and `run` shows it. Known caches are left out.

| Option | Why not |
|---|---|
| Fail for every writer, or for shells | Login scripts and libraries try `~/.cache` and rightly go on. |
| Keep such writes in the output | Font and compiler caches would land among the results. |

**Test.** `tests/files/test_refusals.py`, `test_a_cache_outside_is_read_only_...`; `tests/end_to_end/test_submitters_files.py`,
`test_a_job_that_completes_says_what_it_could_not_write_below_a_cache`.
