# An earlier leg's words pass the success check, if legs without a launcher differ in a word of their commands

**Open.** `tests/known_issues/cases/unlike-serial-leg-passes-success-check/` shows it.

Kind: wrong answer
Rank: 3
Area: Ends
Promise: jobs.md offers the check "for models that exit 0 on fatal errors". Its exact rules allow both outcomes.
Trigger: `./model spinup; ./model main`, where the second leg blows up with status 0. Legs without a launcher are not followed either while something else runs beside them, or if they write their own log after `MPI_Init`.
Expected: The job fails.
Got: It completes.
Cause: [Legs are recognised](earlier-serial-leg-passes-success-check.md) by commands that differ only in numbers and data files. This script looks in every way like the sound `gmx mdrun; gmx energy`.
Repeats: every time
Control: With each leg as a step, the job fails.
Avoid: Start each leg with `srun`.
Made by: no fix
Found by: the model that fixed this for like commands
