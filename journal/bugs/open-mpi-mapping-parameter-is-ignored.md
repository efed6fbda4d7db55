# A script gives Open MPI's mapping or host file as an MCA parameter, and `mpirun` silently starts a rank on every slot.

**Open.** `tests/known_issues/cases/open-mpi-mapping-parameter-is-ignored/` shows it.

Kind: wrong answer
Rank: 3
Area: Launchers
Promise: docs/launchers.md lists `--mca`, and says: "Any other flag is refused by name, and so is a variable that would change the result".
Trigger: `mpirun --mca rmaps_base_mapping_policy ppr:1:node ./model`, or the same in OMPI_MCA_rmaps_base_mapping_policy, on one node with 4 tasks.
Expected: 1 rank, as Open MPI 4.1 gives, or a job that fails by name.
Got: 4 ranks, and the job completes. OMPI_MCA_orte_default_hostfile is ignored in the same way.
Cause: src/towline/pilot/lead/launchers/mpiexec.py:31-42 and 129-137 only hand such parameters to the ranks. Seen.
Repeats: 2 of 2
Control: With `--map-by ppr:1:node` there is 1 rank.
Known: no
Fix: Read the `rmaps_` parameters and the default host file as the flags that they stand for, also with the prefix PRTE_MCA_, or refuse them.
Found by: the tester of batch scripts
