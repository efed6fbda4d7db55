# `mpiexec` dies of SIGALRM, where MPICH's passes it on to the ranks

**Open.** `tests/known_issues/test_scripts.py` shows it.

Kind: sound job fails
Rank: 3
Area: Scripts
Promise: `docs/batch-scripts.md`, a script runs unedited (BS1)
Trigger: `mpiexec ./model & ...; kill -ALRM $!`, with ranks that catch it.
Expected: They get the signal, as under `mpiexec.mpich`.
Got: `mpiexec` has status 142.
Cause: `PASSED_ON` in `native/launcher/launcher.c` lacks it.
Repeats: every time
Control: SIGUSR1 is passed on.
Avoid: Send SIGUSR1.
Made by: no fix
Found by: a model that tried what the journal called left over

No fix was tried.
