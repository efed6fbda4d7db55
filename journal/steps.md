# Steps, and a stand-in for `srun`

## The problem

None of 21 public batch scripts of ocean groups ran. A job had three fixed phases, `before`, the ranks and `after`. The phase was part of the snapshot, the two shell steps posed as the ranks -1 and N in five
modules, and an incarnation had one MPI world, in which each rank could call `MPI_Init` once. A script needs any number of worlds, of any width, one after another or at once, and a cut must be possible at any moment.

## What was built

| Part | Where |
|---|---|
| `Step`, and `StepRequest`, by which a launcher asks for one | `protocol/steps.py` |
| Flags to a request; slots and ids; merging output. All three are pure | `pilot/lead/launcher_flags.py`, `slots.py`, `step_streams.py` |
| A launched step's life, and what a cut saves of it | `pilot/lead/launched_steps.py` |
| A node's share of any step, planned or launched | `pilot/node/steps.py` |
| The stand-in, and its other end | `native/launcher/launcher.c`, `pilot/node/stand_ins.py` |

None of the alternatives below was built. Each was dropped for the reason given, so they have no figures.

## Decisions

**A process has one number, its step's `first_id` plus its rank.** Images, output and a dozen files of the run directory are keyed by one integer, in C that restored processes keep. A pair would have changed all of those. Packing
step and rank into 32 bits leaves no room for spawned processes, whose ids already take 30. With an offset, the planned steps keep the numbers that stored images hold, as data in their records, and no code tests for them. C needs one variable,
`TOWLINE_WORLD`. Ids go round below 131,072, so none is used again soon.

**Each step has a fabric of its own,** in a directory of its own, with its own routers and connections. One fabric for the incarnation would save starting a router for each step that spans nodes. But every record would need its step, stale
records of a killed step would have to be filtered, and `node.h`, which old processes map, would change. A separate fabric ends with a `rmtree`, and lets a later carrier be chosen for each step.

**A step is placed on slots, not on nodes.** The scheduler already places the job's N slots, and a move respreads them. So the coordinator knows nothing of launched steps.

**The stand-in is 80 lines of C with no policy.** A Python stand-in would put an interpreter into every image, about 10 MB for each running step, and would tie the image to one site's Towline. A shell script needs named pipes, which no
image holds. Passing the launcher's descriptors to the proxy would need no relay, but writes to the job's files must pass the file library, which lives in the job's processes. The stand-in sends only its directory. The proxy reads its
arguments, variables, limits and umask from `/proc`.

**One question, one answer, and no cut in between,** as for `MPI_Comm_spawn`. No connection outlives a question, so a restore has nothing to reconnect.

**A rank starts as the stand-in too,** which enters the directory and calls `execvp`. Only the job's processes see its files by their names. `sh -c 'cd ... && exec'` would do that too, but dash drops exported functions.

**Launchers are caught at `exec`,** where the proxy is already asked about each program, and not only by `PATH`. That covers full paths, `timeout`, and scripts that set `PATH` anew. The same hook fails a job that runs `sbatch`.

**Nodes save nothing of a step's streams.** While the ranks are parked, the lead drains every pipe and asks how far each rank has read. Its records are then the only copy, and ranks can be respread freely. Spooling on the nodes, as
for the job's own output, would store each step's output twice, and would let `srun yes | sleep 1000` fill a disk.

**Input is streamed.** Copying all of it to a file first would be shorter, but hangs for `yes | srun` and for a Python driver that keeps the pipe open. `srun` gives its input to every rank, and most models read it on one, so a rank may run 4 MiB ahead of another.

**Lines of different ranks come in the order of their arrival.** This was the closest call. Rank order, as `towline logs` has it for a plain job, would give the same bytes on every run. But the lines of all ranks but the first would
appear only at the step's end. A script that waits for a line of a running server would hang, and one that checks a log with `tail -2 | grep DONE` would fail whenever another rank has printed a line at its start. Those scripts work at their centres. With arrival
order, a job's output is always one that an uninterrupted run could have had, but two runs can differ in how ranks interleave, as under `srun`. If stdout and stderr lead to one place, each rank gets one pipe for both, which fixes their order.

**A failed rank does not always end its step.** Under `srun` the other tasks of a farm run on, and the highest status is returned. A cut must then hold the failed task, so a failure that has been judged the program's own no longer blocks cuts. If others may be
waiting for it in MPI, the step is killed: the rank aborted, left MPI unfinished, or failed before `MPI_Init` while another has called that.

**A flag that is not understood fails the job,** where `srun` would return 255. The flag may be valid at the centre, and a script without `set -e` would go on without its model.

**Killing and forgetting are two rounds.** A rank takes a closed socket for a lost node, so no node may close its fabric while another's ranks live.

## Measured

With `benchmarks/steps.py`. `journal/figures/steps.md` has the figures. One early run of the 1,000 steps ended before its last step, and its cause was not kept. The source tree that it ran from was updated meanwhile, and
each step starts routers from there, which may be why. The next two runs completed.

`tests/pilot/test_random_scripts.py` compares random scripts with a real Slurm, through a restart on other nodes about every half second. Slurm runs the MPICH build also where Towline runs Open MPI's, since the results are whole numbers.
`TOWLINE_TEST_SCRIPTS` sets how many scripts it makes.

## MITgcm's own script

`tools/tst_2+2` of MITgcm `ad2021c8d` runs the model in three legs, and between them edits its namelist, and renames, moves and links its pickup files. It ran unedited on `tutorial_baroclinic_gyre`, built with Debian's MPICH
and without NetCDF. Its input `data.tst` was set to legs of 1,600, 800 and 800 time steps.

```sh
towline submit -n 4 --checkpoint-every 2s --batch -- ./tst_2+2 -mpi -command 'mpirun -np 4 ./mitgcmuv' 1
```

It met four kills and four preemptions, and so had nine incarnations at three lab sites. Of stock's 1,231 files, 1,216 had the same bytes, among them all 588 `.data` files. The other 15 are logs. Those that were compared line by line
differ in the host's name and in timers. Stock's stdout also has a warning of MPICH 4.0's about leaked handles, and is otherwise the same.

## Wrong guesses

- The stand-in first kept its connection in a local variable. After a restore the file library can get the same descriptor number, so a hook now resets it.
- A refused launcher was left without an answer, so that it could not go on. But the proxy closed its socket before it killed the processes, and the script printed its next line. The socket now closes last.
- At first a job that had been restored to a boundary served an order at that same boundary. That checkpoint saves nothing, and would hide a step that outlasts every pilot.
- The first cut of a script held 23 MB on one machine. The kernel had started its `bash` with MPICH preloaded, which a command that the proxy starts is spared. That left 5.1 MB, mostly copies of `bash` and the C library. With zlib the cut is 2.5 MB. They are compressed only if a cut's copies are 16 MiB at most, since a model's libraries would take seconds.
- What a script left running was first killed only at the job's end, so a background step kept its slots during `after`.
- An ended step's shared memory was unmapped only by the garbage collector. That showed once the proxy's threshold was raised: 33 steps left 33 mappings. Breaking the three cycles that were found did not help, so
  each step's end now collects. That took 1 to 4 ms in a small job, and was not measured with many files.
- Two more are in `bugs/`: `ended-ranks-shm-file-vanishes-at-a-move` and `cut-names-an-ended-steps-topology`.

## Left open

- With `--checkpoint files`, the coordinator spaces its orders, so steps of under about 2 s wait for it.
- A step that spans nodes starts its routers anew. Ranks on a node start one after another.
