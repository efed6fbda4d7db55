# A script's own `echo` is taken for a trace that has no prompt

Under `set -v`, or csh's `set echo`, `test "$1" != "NORMAL END" && echo "test $1 NORMAL END"` fails with "is only in a shell's trace". The printed line has `test` before the text, and so could a trace of the script's `test`.

**Open.** This is what remains of [an earlier bug](printed-words-taken-for-a-trace.md). Such traces have no prompt, so only a command's name marks them, and [counting them lets a failed job pass](traced-check-shows-success.md).

**Narrowed.** Any command that used `$1` was once taken to handle the text, as in `test -n "$1"`. That is no longer so where the scripts only print the text.

**Test.** `tests/known_issues/test_steps.py`.
