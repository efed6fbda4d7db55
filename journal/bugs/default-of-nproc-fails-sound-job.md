# A called script has `nproc` only as a default that it does not use, and the sound job fails

**Fixed.** `tests/batch/test_counted_steps.py` shows it.

Kind: crash
Rank: 2
Area: Launchers
Promise: B1, a program runs unchanged
Trigger: With `-N 2 -n 2 --exclusive`, the script calls `./go.sh -n $SLURM_NTASKS`, which sets `NP=$(nproc)` before its `getopts`. Likewise `${NP:-$(nproc)}` with `NP` from the submitter, `int(sys.argv[1]) if ... else os.cpu_count()`, and a `laptop.sh` that is named but never run.
Expected: Two ranks, as before.
Got: The job fails: "go.sh ran `mpiexec -n 2 ./model`, with ranks by a node's cores".
Cause: `counted_among` in `batch/counted_steps.py` blames any call that has the words of a line which may have counted cores, even if no count of cores gives that number.
Repeats: 2 of 2
Control: Passes with a number as the default.
Made by: d54b3215
Found by: a model testing the recent fixes

A step is now blamed only if a count of cores can give its number, and nothing else that the script was given does. See [the fix that it mends](called-script-counts-too-few-cores.md).
