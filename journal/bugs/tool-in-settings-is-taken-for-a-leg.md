# The success check fails a sound job whose model runs again as a tool that only a file of settings names

**Open.** `tests/known_issues/test_steps.py` shows it.

Kind: failure
Rank: 3
Area: Ends
Trigger: `./model run; ./model plot` without a launcher. The program holds the success text, loads no code of its own, and finds the word `plot` only in a file that it reads.
Expected: It completes, as under `1d6c495b`.
Got: It fails, since the text "may be an earlier leg's".
Cause: Without MPI or a launcher nothing tells a tool from a leg, so `pilot/lead/success/check.py` fails any script that starts two programs.
Repeats: every time
Avoid: Run the tool in `--after`.
Made by: [the fix for unlike legs](unlike-serial-leg-passes-success-check.md)
Found by: the model that made that fix

Searching the files that the run has read was rejected, by reasoning. That is just where the names of cases stand, so `./model spinup; ./model main` would again complete after a fatal error.
