# A script's own `echo` is taken for a trace that has no prompt, if a variable holds the success text

Under `set -v`, or csh's `set echo`, `test "$wanted" != "$1" && echo "test $1 $wanted"` fails with "is only in a shell's trace". The printed line has `test` before the text, and so could a trace of the script's `test`.

**Open.** This is what remains of [an earlier bug](printed-words-taken-for-a-trace.md). Such traces have no prompt, so only a command's name marks them, and [counting them lets a failed job pass](traced-check-shows-success.md).

**Narrowed.** Any command that used `$1` was once taken to handle the text, as in `test -n "$1"`. That is no longer so where the scripts only print the text.

**Fixed where the command spells the text out** after a flag or an operator, as in `test "$1" != "NORMAL END"` or `grep -q 'NORMAL END'`. Every trace shows that word too, so a line without it is none. `test_a_message_may_name_the_command_that_handles_the_text` in `tests/pilot/test_traces.py` shows that.

**Fixed in the same way where a variable of the job holds the text,** as in `test "$1" != "$wanted"`, if the scripts only print or compare that variable. `test_a_message_may_name_a_command_that_gets_the_text_from_a_variable` shows that.
It stays open where no flag or operator comes before the variable, or where a script sets the variable or passes it on. Any argument may then hold the text, and only what stands before the text is looked at.

**Test.** `tests/known_issues/test_steps.py`.
