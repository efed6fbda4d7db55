# Sizes that a script leaves to its centre

## The problem

`--nodes=4` or `--exclusive` asks for nodes whose cores only the centre knows. Towline guessed them from the script's text and then forgot that it had guessed. So [a model ran on one rank a node](bugs/whole-node-script-runs-one-rank.md), or [was skipped](bugs/exclusive-nodes-step-is-skipped.md), in a job that completed.

## Decision

`QueueJob.node_size` records what is known.

| Value | Directives | A step with no count that would fill the nodes | A step that does not fit |
|---|---|---|---|
| asked | A number of tasks | Runs | Has status 1, as under Slurm |
| cores open | Tasks beside `--exclusive`, nodes beside `-c`, or cores of the hardware | Runs | Fails the job |
| open | Only nodes, or `--exclusive` with no tasks | Fails the job | Fails the job |
| told | Open, but the user gave `-n` | Runs | Fails the job |

A job that is open becomes told if its submitter is. The launcher decides, since it sees the real words. Submission refuses only what is sure, and what a launcher cannot see: a count that the script computes from the node's cores. In the scripts that it calls, such a count [fails the job at that step](bugs/called-script-counts-too-few-cores.md). A job that an earlier release has accepted lacks the record, and keeps its old size.

| Rejected | Why |
|---|---|
| Taking the size of the pilots' nodes | The result would depend on placement. |
| Refusing every script that gives only nodes | Most give `-n` to the launcher, and a bare `srun` rightly starts one rank a node. |
| Refusing at submission wherever `mpiexec` has no count | It may be in a branch for another centre, or get its count from a variable. |
| Letting any submitter's nodes size the next job's `mpiexec` | A serial job that submits the model would give it one rank a node. |
| More slots for a wide step on exclusive nodes | A bare `mpiexec` would then start more ranks than tasks. The slots get more cores instead. |

## Checked

352 files with directives from seven public repositories (FESOM, NERSC-HYCOM-CICE, UaMITgcm, SCHISM, NOC's Near Present Day, DART and UCLA's ROMS) were read and sized by the last release and by this code. None is newly refused. 13 get more slots, since their steps name their own nodes. They were not run.
