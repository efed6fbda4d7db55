# With `--mem=0`, a pilot took the host's memory for its own

Found by a model following up leads on the coordinator, the stores and the operator's procedures. A node with 4,000 MB in Slurm reported 135
GB.

**Cause.** The grant came to 0, which the proxy takes for not told.

**Fix.** The script asks `scontrol` for the least `RealMemory` among its nodes, less `MemSpecLimit`. It ignores 1 MB, which is Slurm's value
where memory is not configured.

**Test.** `test_a_slurm_pilot_that_asks_for_all_memory_...` in `tests/site/test_odd_answers.py`.
