# A script sets Open MPI's `mtl_ofi_provider_exclude`, its model dies in `MPI_Init`, and the job completes

**Fixed.** `test_a_centres_list_of_providers_to_leave_out_has_no_effect` shows it.

Kind: crash
Rank: 3
Area: Launchers
Promise: `docs/launchers.md`, flags for networks are "accepted, with no effect", and a variable that would change the result is refused by name (LA1)
Trigger: `export OMPI_MCA_mtl_ofi_provider_exclude=...` in a batch script, or `mpirun --mca mtl_ofi_provider_exclude sockets`, with Open MPI 4.1.
Expected: The model runs, as it does with `pml`, `btl`, `mtl` or `mtl_ofi_provider_include` set.
Got: Each rank aborts with "PML cm cannot be selected", and the script goes on.
Cause: `_PARAMETERS` in `src/towline/pilot/fabric/other_mpis.py` imposes the `provider_include` lists, and leaves the script's `provider_exclude` in place. Open MPI takes only one of the two.
Repeats: 2 of 2
Control: Passes with `OMPI_MCA_btl=^openib` instead.
Made by: no fix
Found by: a model testing what unchanged programs see

**Fix.** Ranks get none of the three `provider_exclude` lists. Setting them to an empty text was tried first, and Open MPI refused that too. The second try left them out only for ranks without a script, whose variables are built elsewhere than a step's.
