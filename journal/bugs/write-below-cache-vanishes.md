# A result that a script saved below `.cache` was dropped in silence

Found by a model that ran the known bugs. `cp` got `EROFS`, the script did not look, and the job completed.

**Cause.** Every change below such a folder was taken for that of a cache's owner, which does without it.

**First fix.** The job failed if `cp`, `tar` or five other tools wrote there, and for any other writer a note named the path. So `echo 42 > ~/.cache/result` was still lost, with exit 0.

**Fix.** Who writes no longer matters. Any change below such a folder fails the job, except in a known cache (`KNOWN_CACHE`), whose list grew from 12 to about 55 first. An unknown
cache now costs one loud failure and `TOWLINE_WRITABLE`. A change to a brought file below `TOWLINE_WRITABLE` was dropped in the same way, and fails the job too.

If `~/.cache` is missing, `mkdir -p ~/.cache/X` stops at its first step, which does not show whether `X` is a known cache. So a job that was sent elsewhere is shown an empty `~/.cache` and `~/.config`, and
any other may really make such a folder.

| Option | Why not |
|---|---|
| Fail for every path | Libraries try their caches as they start, and rightly go on. |
| Keep such writes in the output | Font and compiler caches would land among the results. |
| One list for reads and writes | `~/.config/matplotlib` holds settings, and `~/.cache/astropy` downloads. Neither may pass as "not found". |

A job that an earlier release launched goes on as it did, since it must not meet a new refusal half way. It lacks the test of the tools.

**Test.** `tests/files/test_refusals.py`, `test_a_cache_outside_is_read_only_...`; `tests/end_to_end/test_submitters_files.py`, `test_a_result_below_a_cache_fails_the_job_...`.
