# The launchers' flags

## The problem

Of 21 public scripts, 15 give their launcher flags beyond `-n`. A flag that is ignored may change the result, and one that is refused turns the script away. So each had to be looked up, and tried on the real launcher:
Slurm 22.05 on three emulated nodes, and the launchers of MPICH 5.0, Intel MPI 2021 and Open MPI 4.1 and 5. `tests/support/launcher_lines.py` keeps those trials, and `test_random_scripts.py` runs them on both sides.
The flags of Cray's `mpiexec`, `aprun` and `ibrun` were neither tried nor checked against a manual, since none was at hand.

## What the real launchers did

Most of these went against the first guess.

| Line | Result |
|---|---|
| `srun -n 3` in a job of 3 nodes with 4 slots each | One rank on each node, since it inherits the job's `-N`. It does not fill the first. |
| `A=1 srun --export=ALL,A=5` | `A` is 1. |
| `srun -D d -o log`, and `-o log.%t` | The first is opened where `srun` is, and the second in `d`. |
| `srun -J name -o %x` | `%x` is the job's name, and not the step's. |
| `"a b"` in a file of `--multi-prog` | Two words, with their quotes. Only single quotes count. |
| `srun -n1 : -n2 c` | Both parts run `c`. |
| `mpiexec -genvnone` | On the launcher's node the ranks still get every variable. |
| `mpiexec -wdir a x : y` | `y` runs in `a` only under Intel MPI. |
| `mpirun -x A=1 x : y` | `y` gets `A` under Open MPI 5, and not under 4. |

## Where Towline differs on purpose

| Case | The real one | Towline, and why |
|---|---|---|
| `srun --ntasks-per-node=1` with no `-n` | 22.05 warns, and starts all of the job's tasks. | One on each node, which is what the manual says that the flag means. |
| `srun -x NODE` with no `-N` | Fails, since it inherits the job's count. | Takes the other nodes. |
| `srun -N 2` where the job asked only for `-n` | Depends on the centre's nodes. | The job has no such nodes, so only the count of ranks holds. |
| `srun -K`, where one rank exits 3 | Gave 143, from the ranks that it ended. | Gives 3, which names the cause. |
| `srun` without `--exact` | Takes whole nodes. | Takes only its cores. |
| A directory that is missing | `srun` goes to `/tmp`, and Intel's launcher stays where it is. | The step fails. |
| `-wdir a x : -wdir b y` under Intel MPI | Both ran in `a` on one host. | Each in its own, as under the other MPIs. |

## Decisions

**Steps share out cores, not slots.** Scripts ask for `-n 128` and run `srun -n 16 -c 8`, or the other way round. A rank runs in the slot of its first core, and is bound only if it has just that slot's cores. Its other cores may lie on
another real node, so threads are best asked for in the directives.

**A rank is named after its slot.** It had been named after its rank, so two steps of one rank on different nodes both were `rank-0`, and would have written one `out.$(hostname)`.

**The stand-in reads and writes the files.** The proxy could open a job's file only by repeating the file library's work on paths, and could not read `<(...)`. A half-read file is saved with the cut. For output, the stand-in has one file open at
a time, so 4,000 ranks with `%t` need no more descriptors than one. Ranks open their own input files.

**All of `mpiexec`'s dialects share one table.** A script may be written for Cray's launcher while its program is built with MPICH. Only `-s` and `-d` clash.

**A step's variables are stored once,** and each program holds its differences. With `%t`, `--multi-prog` makes a program for each rank.

## Left open

- With `%t`, all output still passes through the lead, where Slurm writes it on each node.
