# Nodes have no disk, so `node_path` is on scratch space that refuses `flock`, and no pilot ever becomes usable

**Open.** `tests/known_issues/cases/node-path-without-flock-starts-no-pilot/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/deployment.md advises scratch space for the `node_path` of nodes that have no disk.
Trigger: That mount answers `flock` with error 524, as some centres' do. The job itself takes no lock. The case needs root, for a private Slurm.
Expected: The job completes.
Got: Every node is called sick, with "Unknown error 524", and the job stays queued.
Cause: pilot/directories.py, `try_lock`, by reading.
Repeats: once at this commit, and before at deaa6be6
Control: With `flock` working, it completes.
Fix: Tell a live proxy's folder from a dead one's without `flock`, and look for each other lock that a scratch or home mount may refuse, with any error number.
Found by: a model testing public reports
