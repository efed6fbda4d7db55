# What a delivery believes, and what it keeps for others

This changes "Once" and "Replacing a dropped file" in [delivery.md](delivery.md).

## The problem

Twenty-one bugs in `bugs/` had two causes. The server inferred what lay in a destination, from a missing draft, a link count, a time or a path's text,
and the stores then dropped the only other copy. And nothing recorded which other jobs could name a delivered file. Users take, link, edit and move
files there at any time, so each inference had an ordinary deed that made it false.

The options that lost were reasoned through, and not built.

## A record of each naming

A draft is entered in the ledger, gets its name, and is entered again once its folder is synced. Only the second entry lets the stores drop it.

| After a crash between the two entries | Result |
|---|---|
| The file lies at its name | It is hashed, and counts. |
| The version before lies there | It is hashed, and replaced. |
| Nothing lies there | It is written again. If the user had taken it, it arrives twice. |

The last window cannot be closed. The name and the record are two files, and no system call changes both. After the crash, a draft that the user took
before its naming and a file that the user took after it leave the same directory and the same ledger. One answer loses a file and the other repeats
it, so it is repeated. The window is kept narrow: comparing old versions and keeping their pieces is done for a whole batch before its first name is
given, and the first entry reserves the room for the second, so that a full disk does not open it. If that write is refused all the same,
the server [makes it in its next round](bugs/full-disk-repeats-a-delivered-file.md).

A second window remains. A user's write that lands between the server's last look at a file and the `rename` that replaces it [is put back](bugs/edit-just-before-delivery-is-lost.md), and one
through a descriptor that stays open across the rename [is kept beside the file](bugs/write-to-replaced-delivered-file-is-lost.md). The look compares `st_ctime_ns`, and reads the file again if that has moved.

Drafts used to be resumed by the next round. They would now have to be hashed again first, which saves little, so each round deletes them. A crash
costs at most one batch: 256 MB and one file.

A file that the stores had dropped before this try saw it is entered as "inherited", without a read. Otherwise each leg would read the chain's whole
history. Such an entry never lets a stored file go.

## Seals

| Option | Result |
|---|---|
| List the roots of all tries and branches in each round | A removed try, or a branch's branch, is not in any list. Each round would read them all. |
| Count references to each place in the coordinator | A row for each file, and not atomic with the destination. |
| Keep every replaced version | A restart file that is rewritten at each checkpoint fills the destination. |
| Keep the versions that lay there when an address could leave the job | Chosen. That is when it ends, or lends a checkpoint. |

Each batch of the ledger names its try and a count of such times, so nothing has to be rewritten to seal it. A missing checkpoint also raises the
count, since a round cannot read it. All entries of version 1 count as sealed, which made the stored list of loans needless.

A mark of sharing is named after the file's path below each `.towline-delivery` above it, and after its content. Its last name alone would have made
equal files in two members' folders block each other.

## Costs

| Cost | Size |
|---|---|
| Room in `earlier-jobs` | One version of each replaced file for each rerun or loan, less the pieces that stay the same. That is up to all of a first try's output, until the user deletes it. |
| The ledger stays | About 100 bytes and the path for each of the job's own files, and 32 bytes for each 4 MiB. Only the deployment's account can read it, since a digest is the right to read. |
| Marks stay | A folder and a link for each equal file that a job found already there. |
| Other jobs' ledgers | They are searched before a job replaces a file of its own that has been touched, or takes one over among several users. |
| Syncs | A second one of the ledger for each batch. Two syncs of the drafts' folder have gone. |
| Reads | A rerun reads each stored file that it finds already there. A kept piece is read back. |
| Each cut | Opens the ledger once for each page of the list of files to drop. |

None of these was timed here. `benchmarks/delivery_rounds.py` shows them.

## Tests

`tests/store/test_delivery_meddling.py` has a user who takes, links, edits and moves files between a round's system calls, with failing calls
among them. `tests/store/test_delivery_seals.py` draws histories of reruns, branches and followers over nested destinations, and reads every root
after each step. Each passed 140 seeds, and runs 20.
