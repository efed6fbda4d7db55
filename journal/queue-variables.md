# A queue's variables: true where they can be

## The problem

Three members that read `SLURM_ARRAY_TASK_ID` [did the same work](bugs/queue-variables-are-empty.md), and exited 0.

## Options

| Option | Result |
|---|---|
| Fail at `getenv`, as for a secret | A shell copies its environment at the start and never calls `getenv`, and scripts are where these variables are read. MPI libraries ask for them too: those on our machine hold 23 such names. |
| Refuse any job that names one | Misses computed names, and turns away every portable script that asks whether it runs under a queue. |
| Set them all | `[ -n "$SLURM_JOB_ID" ]` would then choose `srun`, and Open MPI takes a job id and a list of nodes as the sign of its launcher. |
| Set a poisoned value | The same: a test and a read are one lookup. |

So there are three kinds, in `protocol/queue_variables.py`:

1. **Those that say which work to do are true,** however they are read. MPI already shows each rank as alone on its node, so the node's number and the local rank have true values that no move changes.
2. **The signs of a queue,** such as the job's id and its nodes, are set where `sbatch` or `mpiexec` would have given them, and [hidden from MPI libraries](bugs/computed-job-id-reads-as-unset.md). Elsewhere they are unset,
   which is the true answer to a probe.
3. **All others** are unset. If the submitter had one, as inside an allocation, `mpiexec` would have passed it, so a program that asks for it fails.

Shell code that takes the value of kind 2 or 3 is refused at submission. That reads the script's text, but only to refuse. It finds expansions, arithmetic, any word once the script has `eval`, `${!` or `printenv`, and a
usual name in two parts. Its first form [missed much](bugs/queue-check-is-talked-round.md). Outside a queue, a name that comes from data finds the variable unset, as under `mpiexec`. Inside one, under a key, such a look-up is refused.
Reading every text input would refuse each directory that still holds its old batch script, so inputs count only if a script expands them or the submitter has the variable.

`--env NAME=` leaves a queue's variable unset and not empty, since programs pass whatever `getenv` gives to `atoi`.

A program that takes `SLURM_NTASKS` alone as the sign of a queue now finds one. What it then reads about ranks is true, and `--env SLURM_NTASKS=` hides it.

The variables come from a table of facts, so a batch script can make more of them true by giving more facts.
