# Workflow tools

## The problem

Cylc and Snakemake drive Slurm, and assume that the job and the tool share a file system. A job of Towline's works on a copy. The commands'
output is the easy part. The hard part is what a tool may conclude from it.

## What the tools do

From the sources of Cylc 8.5.4, Snakemake 9.27.2 and its Slurm executor 2.8.0.

| Tool | Behaviour | So |
|---|---|---|
| Cylc | A job that `squeue` does not list is gone, even if `squeue` failed. | With no coordinator, `squeue` prints the last states and exits 0. The runner also declares every failed poll a lost connection. |
| Cylc | It reads `job.status` first, and believes a success there without asking the queue. | That file is left out of the inputs and of the fetch. The job's lines are added in one write after all other files, and without the success unless the job has completed. |
| Cylc | `cylc message` opens a socket, unless the platform polls. | Any other method is refused at submission. It would also tell of success too early. |
| Cylc | It calls `sbatch` from the home, and the script runs itself again under `bash -l`. | The run directory is the input, and the script gets `noreinvoke`. |
| Snakemake | It also runs `sinfo`, `scontrol show config`, `sacctmgr` and `sshare`, and fails if the first is missing. | They have stand-ins too. `scontrol show config` is also answered in a job, since the executor's module calls it there. |
| Snakemake | It runs twice more inside the job, and may add to a cache of rules outside the directory. | That cache is given as `--writes`, and the commands that the rules name are brought. |
| Snakemake | It asks for `JobIdRaw`, and takes the array's own id for any member that it does not find. | With raw ids, all members would read as the first does. So `JobIdRaw` is `7_3` here, unlike Slurm's. |

## Decisions

**Who brings the files back.** The poll does, under a lock for each job, and a second poll reads `COMPLETING`. Login nodes end daemons, so
polls have to do the work in any case. Following checkpoints, as `run` does, was
rejected: a status file in a checkpoint would get out before the output counts.

**Drivers that only watch files** waited for ever, so the stand-ins now also leave one background process that polls. Left to race with them, it would have
made `sacct` read `COMPLETING` after `towline wait`, and let `sbatch` copy half of a job's files. So it polls only while no stand-in submits or polls, and those wait up to 30 s for a poll that it has begun. Without that bound, a terabyte on its way back would hold up every `sbatch`.
It asks every 2 s rather than waiting on the coordinator, since a driver that does poll should get there first. After a minute without an answer it
executes itself again, or it would sit out an upgrade with old code while its lock kept a new one from starting.

**What is remembered.** A file for each job, in the deployment's directory. The coordinator cannot know whether the files are back, and cannot be asked
while it is down. `~/.local/state` was the other candidate, but a submission and a poll may have different variables, and would then disagree. For the
same reason the stand-ins have the deployment's path written into them.

**Two writers of one file.** A fetch keeps the other version as `NAME.yours`. On a shared file system the second job might have built on the first's
version, as two jobs that each add to a counter do, so neither version need be right. Such a job reads `FAILED`. Its own logs and known caches are exempt.
If a poll was interrupted, the next one looks for files that were set aside since the first began.

**Dependencies.** A fetch takes what a job got from another for a file that is not here, and would set the first job's version aside. Here the first
job's files are always back before, so `Fetch.replays` counts them as submitted. It also writes files oldest first, for tools that watch for a marker.

**A directory in use.** A submission is refused if a file changes while it is read, and a tool's logs always do. Submitting again would never
converge while hundreds of jobs end. So a file that has changed since the listing is read again, whole and twice, and one that has gone is left out. Above 64 MiB the
submission is repeated once while no files come back, and then refused.

**The centre's commands.** Entry points called `sbatch` would shadow them in any activated environment, so a command writes the stand-ins to a directory.
Removing that directory from an agent's `PATH` would miss links to the stand-ins, and a pilot's login shell puts it back. So the agent sets `TOWLINE_REAL_QUEUE`,
with which a stand-in runs the next command of its name. Over ssh the variable is lost, so `sbatch` also refuses a script that starts a pilot.

**Cylc's runner is a file, and no module of the package.** Cylc pins protobuf 4.24, and centres install it in an environment of its own.

## What went wrong on the way

- Cylc's first jobs did all their work and then failed, for listing the home. Its `job.sh` leaves an empty entry in `PYTHONPATH` and goes home before
  the last `cylc message`, so Python searched there. The job now gets a `PYTHONPATH` without empty entries.
- `--wrap` worked across sites, and failed on a deployment of one machine, where a script outside the directory is not copied: the temporary file was gone
  by the job's start. There the text now goes in the job's record, as for a job that another submits.
- After `cylc kill` nothing polled the job, so its half-written files would have come back at any later `squeue`, over those of the next try.
  `scancel` now brings them back itself, and if it is interrupted they stay in the stores. Where a late poll does meet a newer file, that keeps its name.

## Not done

- A Cylc task's own messages come only at its end, so a trigger on one gains no overlap.
- The private Slurm has no accounting, so `sacct` was not compared with a real one. `sbatch`, `squeue`, `scancel` and `scontrol` were.
- A file that appears between a job's submission and its start is not seen. A job that looks for it [fails](stale-versions.md).
