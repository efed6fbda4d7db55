# A script asks whether `/proc/PID/exe` exists for a running program whose file it has replaced, and is told no

**Fixed.** Such a look now fails the job and names the remedy. `tests/known_issues/test_scripts.py` has the test.

Kind: wrong answer
Rank: 3
Area: Files
Promise: `docs/unchanged.md`, "What it cannot run rightly it refuses"
Trigger: `./model &`, `mv new model`, and then `[ -e /proc/$!/exe ]`.
Expected: True, as under Linux.
Got: False, with a line on stderr that says why. The script goes on as if the program had ended.
Cause: `map` in `native/files/mapping.c` [gives `ESTALE` for every use of such a link](other-processes-exe-is-its-replacement.md), and the shell's test is a `stat`. The kernel's own link leads to the loader or the restorer, so following that would give a wrong size and time in silence. A fix has to find the file that the process has mapped, and none was built.
Repeats: 2 of 2
Control: Passes if the file is not replaced.
Avoid: Ask with `kill -0`.
Made by: c52b693b
Found by: a model testing recent fixes
