# An earlier tool's log passes the script's only step

**Fixed.** A model testing recent fixes found it, in a build that was never released. In `./prep >prep.log; srun ./model >model.log; tail *.log` the model blew up with status 0, and the job completed on the words of `prep`.

[Letting a script speak after its only step](../verdicts-in-doubt.md) made it. The count of a script's programs starts again at a step, so nothing knew of `prep`. The lead now records that count at the first step, and the script's words are in doubt if it is not 0.
The first try doubted them always, and failed `./tool; srun touch grid; ./model`, whose serial model follows the step. So a later program is let speak if the step had no MPI. `./prep; srun ./model && echo OK` fails with the remedy, as it did under `27477069`.

Test: `tests/end_to_end/test_success_of_scripts.py`, the row that expects "ran before its step".

That exception was [too wide](later-tool-lifts-doubt-about-spin-ups-log.md).
