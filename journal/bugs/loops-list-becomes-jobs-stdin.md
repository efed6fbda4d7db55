# A loop gave each job the rest of its list as standard input

Found by a model that tried to break the fixes. The fix of [sh-here-document-is-dropped](sh-here-document-is-dropped.md) had brought it in. It took a loop on one line under dash, or one in a sourced file.

**Cause.** Any `<<` on a line with `submit` counted, also that of `done`, and anywhere in the script. Sourced files were not thought of.

**Fix.** The here-document must belong to that command, and the pipe must begin with its text, up to the first expansion. A script that sources a file may read.

**Test.** `tests/cli/test_jobs.py`, `test_no_job_gets_the_rest_of_a_loops_list`.
