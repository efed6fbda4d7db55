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

## A real size in place of the search

The decision above left an open node with one core, and searched the job's scripts, Makefiles and programs for lines that would notice. That search took five further fixes and 690 lines. A model that reviewed it then wrote eight ordinary spellings in one try, such as `flags=(-n "$SLURM_CPUS_ON_NODE")`, and all eight ran one rank in a job that completed. Patterns over a language cannot be completed.

So "open" became "whole": the node has `whole_node_cores`, by default the least `slots_per_node` of the job's sites. The first table rejected the pilots' size because the result would depend on placement. That was a wrong reason, since a number that is stored with the job does not. With it, every spelling is right without being recognised, and the search is deleted. What remains reads the widest step, which can only make a job larger.

The variables were not enough. `nproc` gave 1 for two reasons: the script was bound to its first slot's core, and `nproc` obeys the default that Towline gives for `OMP_NUM_THREADS`. The script is now bound to the cores of its first node, `sched_getaffinity` gives it exactly that many even where the node's slots lie on several machines, and `nproc` is not shown the default.

| Rejected | Why |
|---|---|
| Only binding the script to more cores | The count would depend on placement, and on whether the cores could be claimed. |
| Faking `/proc/cpuinfo` and `sysconf` too | Libraries size arrays by them that they index with real core numbers. They give no fewer cores than the real node has, and an `srun` that is too wide fails the job. |
| Shrinking the nodes until the job fits, on any deployment | A script for 100 nodes would silently run a tenth of its ranks on ten. It is refused. Only one machine is divided, since `--nodes=2` must run on a laptop. |

**Cost.** `--nodes=4` with `srun -n 144` holds 256 slots on nodes of 64, where it held 144. `-n 144` gives the old size. A job that an earlier release stored keeps its size.
