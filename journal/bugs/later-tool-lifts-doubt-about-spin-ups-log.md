# A later tool lifts the doubt about an earlier tool's log

**Fixed.** A model testing recent fixes found it, in a build that was never released. With a step that has no MPI, `./prep >prep.log; srun ./model >model.log; ./plot; tail *.log` passed on the words of `prep`.

[The first fix](spin-ups-log-passes-the-only-step.md) took any program after such a step for the model. It now does so only if the step has run nothing but common tools.

The finder also saw that `export WANT="TEXT"; srun ./model; env` passes, since `env` prints that line without its quotes. That is not mended.

Test: `tests/end_to_end/test_success_of_scripts.py`, the second row that expects "ran before its step".
