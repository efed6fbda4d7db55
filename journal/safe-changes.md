# Changing a deployment safely

`apply` checked the new file alone, removed sites first, and took an exit of `up` for a running site. A model testing the operator's tools showed that it could empty
every store, remove last copies and stop the service, mostly with exit 0. Now each site says which file it runs, and the change between the two is judged
before anything stops. `admin/rollout.py` has the steps. Only the chosen options were built; the others were rejected by reasoning.

## May a store be given up?

| Option | Verdict |
|---|---|
| Copy the data away for the operator | A feature. A refusal with a remedy loses nothing. |
| Wait until `towline sites` shows no repair | The notice appears only after the coordinator has noticed the empty disk, which is the same race again. |
| Refuse by the two files alone | It would refuse a new `path` in a deployment that holds nothing yet, and the replacement of a dead disk. |
| **The site says whether data is left behind, and the coordinator audits the other sites and counts what depends on it** | Chosen. |

An audit finds absent and rewritten files, but does not read every chunk. So rot in the other copy that no scrub has found yet is not seen. A first version of the test
damaged a chunk inside the index, and showed that. The folder that is given up is never deleted, so the edit can be taken back.
Where all stores may go because they hold nothing, a job that is submitted during the restarts can lose its inputs in the same way.

## Saving jobs

`down` saves the jobs of `local` pilots only while it reaches a coordinator and a second store, which fails once addresses differ between sites. For such an edit, and for a
site that leaves, `apply` drains the site and holds its jobs first. Holding every job was simpler, but gives up the other sites' places in their queues.
A drain alone stays in the records, and has no call that waits for the save.

A run with a real Slurm then lost a job's work when its site moved from the login node to batch jobs: a running pilot looks for its agent at the old
address. Such sites are now vacated too.

## Daemons in batch jobs

A successor is queued, and takes over as at a renewal. That is not enough where the moment matters: a job of a new release, or with new addresses, would cut its site off
whenever the queue started it. Waiting in `apply`, with the jobs held, was built first, but that wait can take hours. So such a job stands by on its node until it is
called. It costs up to four idle cores until `apply` is run again.

## What is written down

Recording the finished steps would go stale as `upgrade.json` did, once an operator does a step by hand. `rollout.json` has only what the sites cannot say: the jobs that
were held, and the sites that were drained. The earlier file is the one that the coordinators run, since they change last. A site still goes back by itself if it cannot
start, since the connection may be lost by then.

## Costs

An edit that gives up a store waits for one audit of the other sites, and up to `patience_s` for a repair that stands still. Each restart waits until the coordinator has
the stores of the sites before it. A busy queue takes a second run. A change between one coordinator and three must be made by hand.

## Tried on real daemons

Besides the tests: an upgrade from `1d6c495b` with a site's daemons in a busy Slurm queue, a move from the login node to such a queue, and retiring the site of one
of three coordinators. Not tried: PBS, S3, and daemons on a second login node.
