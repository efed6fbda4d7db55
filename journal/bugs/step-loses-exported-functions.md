# A step's bash script lacks exported functions where `/bin/sh` is dash

Found by a model testing the clients.

**Cause.** A step is `sh -e -c COMMAND`, and dash drops variables with names such as `BASH_FUNC_f%%`. The same line loses them in the user's own terminal.

**At first left open.** Running steps in bash whenever a function is exported was weighed and rejected. Nearly every login at a centre exports `module`, so steps that are right today would change their shell,
and with it what `echo "a\nb"` writes.

**Fix** (`pilot/node/step_shell.py`). If a function is exported, the step runs in `bash --posix`. Where `/bin/sh` is not bash, brace expansion is off and `echo` is a function that behaves as dash's.

| Tried or weighed | Result |
|---|---|
| `bash --posix -O xpg_echo` | It keeps `echo "a\nb"`, but `echo -n 5` then prints `-n 5`. Where `/bin/sh` is bash, it would change `echo` too. |
| Keeping dash, with the functions in a file that `BASH_ENV` names | Not built. Lmod sets that variable itself, and a script may set or clear it. |

**What still differs from dash.** In `x=$(false; echo a) || ...`, dash obeys `-e` inside the brackets, and bash does not. A first version of the test had that case and failed. Bash's own syntax, which dash refuses, now works.
A step that calls a function directly is still refused at submission, as an unknown command.

**Test.** `tests/cli/test_step_shell.py`.
