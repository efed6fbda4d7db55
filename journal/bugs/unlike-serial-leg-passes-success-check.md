# An earlier leg's words pass the success check, if legs without a launcher differ in a word that their program knows

**Fixed by a rule.** Legs without a launcher are no longer followed or compared. A rank or script that starts several programs, none with MPI, fails the check and says so. `test_several_programs_without_mpi_or_a_launcher_show_no_success` shows it.

Kind: wrong answer
Rank: 3
Area: Ends
Promise: jobs.md offers the check "for models that exit 0 on fatal errors". Its exact rules allow both outcomes.
Trigger: `./model spinup; ./model main`, where the program spells out both words, loads code of its own or is an installed one, and the second leg blows up with status 0. Legs without a launcher are not followed either while something else runs beside them, such as the `tee` of `exec > >(tee log)`, or if they write their own log after `MPI_Init`.
Expected: The job fails.
Got: It completes.
Cause: [Legs are recognised](earlier-serial-leg-passes-success-check.md) by commands that differ only in numbers, data files and the names of cases. This script looks in every way like the sound `gmx mdrun; gmx energy`.
Repeats: every time
Control: With each leg as a step, the job fails.
Avoid: Start each leg with `srun`.
Made by: no fix
Found by: the model that fixed this for like commands

**Fixed for a word that the program does not know.** A word can choose a tool only if the program spells it out. So if the program is one of the job's files and holds the success text, a later run is a leg when its only new words are plain names that this file lacks (`pilot/lead/case_names.py`). `test_legs_may_differ_in_a_word_that_names_none_of_the_programs_tools` in `tests/pilot/test_success_after_mpi_init.py` shows that. The cost is that a sound job fails, and names the command, if such a program finds a tool's name [only in a file of settings](tool-in-settings-is-taken-for-a-leg.md). [Scripts that load other code](subcommand-is-taken-for-a-leg.md) and [binaries with libraries of their own](librarys-tool-is-taken-for-a-leg.md) had to be left out.

| Rejected, by reasoning | Why |
|---|---|
| Every run of the program is a leg | `./model run; ./model plot` would fail every time, to catch a leg that rarely does. |
| A leg begins with the same lines as the one before | So does each of `gmx`'s tools. |
| A word is a case if a file is named after it | `gmx energy >energy.log` has one too. |
| Ending a run although the script's `tee` lives on | Its last words may still be in the pipe, and would make the next command the model. |
