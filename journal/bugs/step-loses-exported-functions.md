# A step's bash script lacks exported functions where `/bin/sh` is dash

Found by a model testing the clients.

**Cause.** A step is `sh -e -c COMMAND`, and dash drops variables with names such as `BASH_FUNC_f%%`. The same line loses them in the user's own terminal.

**Open.** Running steps in bash whenever a function is exported was weighed and rejected. Nearly every login at a centre exports `module`, so steps that are right today would change their shell,
and with it what `echo "a\nb"` writes.

**Test.** `tests/known_issues/test_programs.py`.
