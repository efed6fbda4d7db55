# Open MPI's mapping and host file were ignored when they came as MCA parameters

Found by the tester of batch scripts. `mpirun --mca rmaps_base_mapping_policy ppr:1:node` started 4 ranks, where Open MPI 4.1 starts 1.

**Cause.** Parameters were only handed on to the ranks.

**Fix.** Those that `ompi_info` lists for counts and hosts are read as their flags, also with the prefix `PRTE_MCA_`. A flag overrides them. Files of parameters are not read.

**Test.** `tests/pilot/test_launcher_variables.py`.

**For users.** A step whose mapping came from an MCA parameter ran on every slot, so check such results.
