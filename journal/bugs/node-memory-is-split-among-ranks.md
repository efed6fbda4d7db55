# A script asks for `--mem=1200M` a node, its rank 0 uses 500 MiB and the others almost none, and rank 0 is killed for running out of memory.

Found by the tester of batch scripts. Rank 0 was killed with "327 MiB of 300 asked for", though the script had asked for 1,200.

**Cause.** A slot's share of the node's memory, which serves to place the job, was also each rank's limit.

**Fix.** `pilot/node/memory_limits.py` limits the sum over all launched ranks on a node that the script asked for, as a queue does. Such a node may
lie on several real ones, and each of those allows the whole sum. A last node with fewer tasks has as much as the others. Steps that run at once share
the sum, where each used to have all of it, and the step of the largest rank is killed. A job that began under an earlier release keeps at least what
each step had.

**Cost.** A real node that holds a part of the script's node can be asked for more than its slots' shares, and then its kernel or queue sets the
limit. The exact count covers more processes, so an excess is found later.

**Test.** `tests/pilot/test_step_ends.py`.

**For users.** Steps that run at once on one node must now fit its `--mem` together, as under Slurm.
