# A last leg that is not recognised passes on an earlier leg's words

Open. [The last leg decides](earlier-leg-passes-success-check.md) only among steps that run an MPI program, one at a time, with commands that differ just by numbers. In `srun ./model spinup.in; srun ./model main.in`,
or without MPI, the first leg's text is enough.

| Option, by reasoning | Why not |
|---|---|
| All runs of one executable are legs | `gmx mdrun` and `gmx energy` are not, and such a job would fail at its very end. |
| Steps without MPI count too | Nothing tells the model from `srun grep 'NORMAL END' log.1` or `srun cat`, and most such models run with no step at all. |

**Test.** `tests/known_issues/test_later_legs.py`.
