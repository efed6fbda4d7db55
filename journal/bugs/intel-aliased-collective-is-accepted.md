# intel-aliased-collective-is-accepted

**Open.** Found by a model running MPICH's tests with Intel MPI. `noalias`, `nb_noalias` and `noalias3` miss the error that they expect. `noalias2`
runs out of time.

**Cause.** Intel MPI allows such a call with `I_MPI_COMPATIBILITY=3` or `4`, or with `I_MPI_ERROR_CHECKING=0`, and otherwise refuses it. Those variables
stay behind, so [Towline always allows it](erroneous-collectives-hang.md).

**Not taken.** Passing the variables, and refusing without them. They are often set in the batch script that Towline replaces, so jobs that give the right
result today would fail.

**Test.** `tests/known_issues/test_programs.py`.
