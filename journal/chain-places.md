# A job's place in its chain is recorded

**Problem.** `wait`, `fetch`, `status` and the page each worked a chain out from the `submitter` of the jobs that were left. Models testing the clients and the page found nine faults in that. A removed leg ended the chain, the choice of the next leg changed as jobs ran, and only some walks left out replaced tries.

Now the coordinator stores a `ChainPlace` on each job when it takes the call, and `protocol/chains.py` is the only code that reads a chain from those.

## What is stored

| Option | Verdict |
|---|---|
| A flag "is the next leg" | This was the plan, and it cannot be settled at the call. Calls are taken as checkpoints count, so a better candidate may come hours later. "The only job submitted" is also the rule that made a plot a leg. |
| The list of a job's submitters | It answers everything with no other record, but a chain of n legs stores n²/2 ids. |
| **The first job, the member, a number and a likeness** | Chosen. All four are known at the call and never change. The reader takes the likest of a leg's jobs. |

Likeness ranks a name that differs only in its numbers above the same script, because the manual had promised that the namesake wins. The last sign is the test that gives a generated script the model's size. It is made stricter here: with no launcher in either script, a common `echo` satisfied it.

A lone job that is unlike its submitter has two roles, which the old rule mixed. It has all of the leg's files, so `fetch` takes it. But it is no leg, so it has no number and cannot hide a failure.

## Removed jobs

The record of a removed job keeps its link, its earlier tries and its account of time, for the last 100,000. So the tree stays whole, and a removed failure still fails `wait`, as the manual says of named jobs. Beyond that number, a living job's own place puts it after the last known leg of its member.

## Stored chains of earlier releases

| Option | Verdict |
|---|---|
| Rewrite every spec at the upgrade | A year's archive has 500,000 jobs in compressed pages, and each would have to be brought back out. |
| A table of places beside the archive | One commit of that size, and memory for each job for good. |
| **Work a place out when it is first asked for** | Chosen. It is the same function as for a new job, and is stored before a job that it rests on is removed. |

A leg that an earlier release has removed left no link. Guessing one from the user, directory and software could join two experiments, and so give another chain's files. `wait` and `fetch` refuse instead, if a job lacks one that it has submitted and a later chain in that directory lacks its first. They name that chain.

## Rows

A member's row is its worst job, shown as itself. Giving the last leg's row the state of another job was tried on paper, and makes the row untrue of the id that it shows. A completed side job gets no row, or 300 members of 30 legs would list 9,000 plots.

**Cost.** `wait`, `fetch` and `status` of a chain make one more request, for its removed jobs. The coordinator's records have version 5.
