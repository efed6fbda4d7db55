# The queue around a batch script

## The problem

With [steps](steps.md) a script ran, but only after its directives, modules and `sbatch` had been taken out. What to build came from counts over 489 files with `#SBATCH` or `#PBS` lines in 13 public repositories of ocean and
climate groups. They have 359 `module load` lines, about 160 are `csh`, and the usual call of a queue's command is `sbatch --dependency=afterok:$SLURM_JOB_ID` of the script itself.

None of the alternatives below was built. Each was dropped for the reason given, so they have no figures.

## Decisions

**One pure reader, `batch/`, for the client and the proxy.** A job's `sbatch` must read a script as `submit` does.

**The output file is the script's real stdout.** Scripts `grep`, append to, copy and rename it. With a `tee` behind a pipe, what they saw would depend on timing. A parent process of 80 lines of C copies the file to `logs`. It is
checkpointed like any other, so the proxy needs no record of the file. Had `logs` read the file by name, a rename would have lost it. The cost: `logs` lags by up to 25 ms.
At first it also [lacked late lines of background processes](bugs/logs-lacks-late-background-output.md).

**`sbatch` only adds to a record that each cut holds.** The report of the cut or output carries all calls, and the commit that counts it makes the jobs. Submitting at the call, under a key, would give real ids, but a call that is
rolled back and not repeated would have submitted. Reserving an id would need the coordinator during the call, and ids out of order. So the call prints an alias, which every command takes. Reading the calls from the store would keep
reports small, but `wait` could then return before the next leg exists.

**The stand-in becomes another command,** such as `printf` or `cp`, after one question. So nothing about a call is half done at a cut, and the job's own processes read its files.

**A dependency brings files.** Under a queue, the second leg finds the first one's restart files in their directory. As a plain `--needs` it would have started cold, with status 0. It takes only what the others *changed*, or one member's
edit would conflict with another's untouched copy.

**The real module system travels and runs in the job.** Replaying changes recorded at submission fails for a computed name, a branch, or a `swap` that depends on what is loaded. The site's own `module` would give other software after a move.
The calls are tried at submission only to choose what travels. For the same reason a login shell's profile is read on the submitter's machine.

**Whole nodes.** `--nodes=4` alone leaves the cores to the centre. The job gets slots for the widest step that its text shows, and a wider one fails the job with the remedy. PBS's `ncpus` without `mpiprocs` means one rank a chunk by
the manual, but the public scripts that write so start a rank on nearly every core, so each core is a slot.

**`sbcast` to `/tmp`** puts one copy in the job's `$TMPDIR`, and the proxy answers that path with it. A copy in each node's real `/tmp` would be lost at a move, and collide between jobs.

## Wrong guesses

- Lmod keeps its state in base64, which passed for a secret. The first test submitted from a shell with no module loaded, and passed. A public script that begins with `module swap` found it.
- Only the first library of each name travelled, so a script that swapped versions failed. `csh` lists each folder on its `PATH`, and Environment Modules runs `manpath`, so both failed on folders that the survey had not listed.
- `bash -a`, which exports a profile's functions, also exports `BASH` and `PPID`. A start-up file then took `dash` for `bash`.
- With `--nodes` alone, Slurm's `SLURM_TASKS_PER_NODE` counts cores and not one task a node. The comparison with a real Slurm found that. PBS was not at hand, and nothing was compared with it.

## Public scripts

Twenty were drawn at random, at most two a repository, from those that have a launcher, at most 45 lines of code and no placeholder. One more, `job_levante`, had been read before. So long chain scripts are missing here.
The model was a small MPI program, the modules were empty ones under the real Lmod (Slurm) or Environment Modules (PBS), and the sites' paths were moved into a scratch folder. They ran on one machine, with no move.
Where the last column has `-n`, the job was made smaller to fit there.

| Repository | Script | Ranks that ran | Options, or why not |
|---|---|---|---|
| CESR-lab/ucla-roms | `run_script_expanse_debug_nodes` | 128 | |
| | `Tracers_passive/do_roms_expanse.sh` | 6 | |
| ECCO-GROUP/ECCO-v4-Configurations | `pbs_v4r4.adjsen.simplecost.csh` | 96 | `-n`. Its two Python helpers did not run, since a login here has no `python`. |
| FESOM/fesom2 | `job_cesga` | 64 | `--memory-per-rank` |
| | `dwarf_ice/work/job_ollie` | 8 | `-n` |
| | `job_levante` | 8 | `-n` |
| MITgcm/MITgcm | `fizhi-cs-aqualev20/input/runone` | 6 | `--writes` |
| | `run_mitgcm_itrda.csh` | **No** | Its launcher is Myrinet's `mpirun.ch_gm`, which has no stand-in. The script ignores that it is not found, and exits 0. |
| MITgcm-contrib/ecco_darwin | `job_ECCOv4r5` | 113 | `-n` |
| | `job_3deg_darwin3` | 8 | |
| NCAR/DART | `mpi_utilities/tests/runme` | 4 | |
| | `runme_c`, which is nearly the same | 4 | |
| NOC-MSM/NOC_Near_Present_Day | `build_domains.slurm` | 8 | `-n`. It first failed on Lmod's state. |
| knaughten/UaMITgcm | `AMUND_999/run_mitgcm.sh` | 8 | `-n`. It submitted its coupler. |
| | `ASE_999/run_ua.sh` | **No** | The model ran. Then `[ $OUT == 0 ]` failed, since `/bin/sh` is `dash` here. |
| nansencenter/NERSC-HYCOM-CICE | `run_ice.Linux.ORNL.lens` | 4 | `--writes` |
| | `Generate_nesting_files_year_norcpm.sh` | 1 | It first failed, since `-c2` did not count towards a whole node's size. |
| nansencenter/nextsim | `job_mpi.pbs` | 16 | `--memory-per-rank`, and `--env` for its folder |
| | `job_seq.pbs` | 1 | `--env` |
| schism-dev/schism | `run_kuro` | 13 | `-n` |
| | `run_frontera` | 20 | `-n` |

So 19 of 21 ran, and 17 did before the two fixes. Of the longer ones that were only read, FESOM's `job_albedo_chain` would fail at `sshare`.

### After the rules that replaced the guesses

Both `deaa6be6` and `1f2d0dd5` were given every script with `#SBATCH` or `#PBS` lines in nine of those repositories, each alone in a folder.

| Check | Result |
|---|---|
| `submit --dry-run` of 363 scripts, on one machine and with whole nodes of 128 cores | Both releases accept the same 261. They refuse the same 102, which the missing neighbours may explain, so those show nothing. Only whole-node scripts change their size. |
| 16 of the table's scripts, run with a stub model and a `module` that does nothing | The same exit status and ranks under both. 15 ran, and `job_mpi.pbs` needs more slots than the machine has. |

ECCO's three scripts were not tried again. Of real models, only those in the test suite were: NWChem and LAMMPS. The 226 cases of earlier bugs were also run once each,
on `1f2d0dd5` or a little later. 224 were right. That of psm3 lacked its library, and the task farm goes by the clock, so a busy machine could not judge it.

## Left open

- `scontrol requeue`, `sinfo` and `sshare` have no stand-in.
- A dependency on a job from a directory above or beside is [refused](bugs/dependency-brings-stale-files.md).
