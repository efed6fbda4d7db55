# Leads that have no case

Models that tested or fixed the system noted these, mostly by reading. None has been run down, unless it says so. Those that have been tried are in [another table](known-rows.md#what-the-fixes-left-over).

## Chains

- A `singleton` that a job submits misses an earlier namesake that is no side job.
- A later side job that rewrites a table may drop an earlier one's rows. It did not show for one side job of each leg.
- Hosts whose clocks differ can hide a late input.
- Seen once: a member stayed paused on a sibling's file after its destination was deleted, and `sacct` showed a completed job as `PENDING` beside other commands.
- Seen once: after an upgrade, the last leg lacked the row of a side job that had ended before it.

## Scripts

- A cut while a watchdog's shell handles its last lines may let it see its input end.
- Naps between polls now count as waiting, which may make a sound node look slow.

## Stores and operations

- Many old files whose reads hang, as on tape, may each make a server hung for a lease.
- A repair that waits its turn at one site keeps a third from being tried. By reading, that lasts only until the other repairs there have ended.
- With a site down, a client of another release says that it waits for a coordinator, and does not name the mismatch.
- A fetch or a delivery that `1d6c495b` left half written has not been finished by this release. Nor have cloud workers with the old release been tried.
- A rank's child that is stopped from outside in the job's first 300 s may get the job refused, where it used to be restarted.

## Reruns, clients and sites

- A branch with `--deliver` stays paused once its parent's files are archived. By reading, it has to copy them to its own directory and no store has them, so its reason names the file.
  Putting that back, or `cancel`, ends the wait. Completing without it would leave a gap in silence.
- A job that waits for a dataset reads `running`, with no reason.
- `sites` once showed 4 of 2 slots busy after a takeover.
- The case `arrays-from-jobs-stall-all-jobs`, which goes by the clock, has failed on a busy machine, and needs a run on a quiet one.
- A `put` of a stop file may overtake signals that were sent earlier, and a `release` during a drain may lose the work done while the cut is copied.
- `add-site` for a new site is refused while the first coordinator's site is dead. Taking out only a delivering site's stores, or both sites of a dataset in turn, may hang readers.

## Programs

- zsh's temporary files and GNU parallel each fail the job, with a remedy named.

## From the last tests

None of these was reduced to a case.

- Cancelling a job whose delivery clashes can leave the other job `COMPLETING`. If one job submitted both, the cancelled one can read `COMPLETED` with its file missing.
- One of 71 random chains of fetches and polls failed a sound leg.
- A side job's hard link to a log that legs append to goes stale in later legs. By reading, a side job that submits another never passes its changes to later legs.
- A file arrived twice with equal bytes, from a cancelled try and its rerun.
- A renumbered S3 server with an empty `path` keeps the wrong folder if it starts while its bucket is down.
- One of 19 killed runs of `apply` left a site down, and later runs refused its store's edit. Under an imitation of the manual's systemd unit, `apply` failed 3 times in about 45.
- A deployment that starts with four coordinators did not finish its first `apply` in 150 s.
- Go tools that are built as PIE see paths below `/dev/fd/800`. A static `mkdir -p $(pwd -P)/../bin` in a brought folder gets ENOENT.
