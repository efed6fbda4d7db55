# Ranks that read the variables saved by the `before` step each ran as a world of one

Found by a model testing ocean groups' programs, with `export -p > env.sh`. The job completed.

**Cause.** A step was made a world of one by `PMI_RANK=0`, `PMI_SIZE=1` and `TOWLINE_ALONE`. A shell before `mpiexec` has none of these.

**Fix.** A step has no rank or size, and the library takes their absence for a world of one. Ranks have `TOWLINE_ALONE=0`. Each `exec` puts back
that, `TOWLINE_RANK` and the list of pinned variables, where it used to add only those that were missing.

**Not chosen.** Putting `PMI_RANK` back at each `exec` too. The script itself would still read 0, and a farm picks its task by that.

**Test.** `tests/other_mpis/test_on_one_machine.py`, `test_ranks_may_read_the_variables_that_a_step_saved`.
