# A set-up line with `&&` failed, and the pilot ran jobs all the same

Found by a model testing the connectors. `cd DIR && source env.sh` failed, and only the pilot's log said so.

**Cause.** `set -e` ignores all but the last command of such a list.

**Fix.** Each command is followed by a test of its status, in the same shell. A test after each *line* would break an `if` or a
here-document that spans several, so `bash -n` decides where a command ends. `pipefail` is not set: sourced files rely on its absence. A
guard such as `[ -f x ] && source x` now counts as failed if there is no `x`, and must be written with `if`.

**Test.** `test_a_set_up_line_that_fails_ends_the_pilot_...` in `tests/site/test_odd_answers.py`.
