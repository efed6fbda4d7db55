# A login script that a job submits silently misses what a library of the profile's program makes of one computed value of a variable

**Open.** `tests/known_issues/cases/profiles-library-reads-a-variable/` shows it.

Kind: wrong answer
Rank: 3
Area: Queue
Promise: docs/batch-scripts.md: "A `#!/bin/bash -l` script gets what your profile makes of them."
Trigger: The profile runs a program that does not name the variable itself. An installed library reads it, or a command in `/usr/bin`, or the name is computed. Only one value matters, and no script spells it out.
Expected: The profile's result, or a job that fails and names the variable.
Got: The usual result, and the job completes.
Cause: This is what is left after [reading the profile's programs](profiles-program-reads-a-variable.md), which has the attempt. Only running the profile at the call would be exact. One chain with Environment Modules differs for the same reason: a real login loads `tides/1` again beside `tides/2`, if they declare no conflict, and `module swap` then unsets a variable of both. Here it keeps the value of `tides/2`.
Repeats: 1 of 1
Control: If the profile itself tests the variable, the call fails the job.
Avoid: Name the variable in a condition of your profile, or drop the `-l` from the script's first line.
Made by: no fix
Found by: a model that fixed the wider bug
