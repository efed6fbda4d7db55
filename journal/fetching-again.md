# Fetching a job more than once

The manual advises fetching a running job again and again, but the plan compared each name with the submitted tree, one name at a
time. Some twenty bugs in `bugs/` came from that, and from a count of appended bytes that could be lost.

## One base for each path, one step for each inode

A path is compared with what the last fetch of this job wrote there, or else with what was submitted. The plan first finds every path
that is due, and which paths share an inode here. Only then does it choose between a new file and a change in place.

| Rule for changing in place | Why not, or why |
|---|---|
| If the link count is at most the number of wanted names | The old rule. The links may be other names. |
| If the link count matches exactly | An input would lose its links from outside, which must see the job's changes. |
| Never | `tail -f` on a fetched log would stop, and a grown file would be copied whole. |
| **If no name of the inode is to keep other content; for a fetched file, also if it has no unknown link** | An outside link to an input is part of the job. One to a result is a backup. |

A series of fetches cannot leave exactly what the last alone would, since a fetch removes nothing: files that the job has since deleted
stay, which is what draining a job needs.

## The ledger

| Where appends are counted | Why not, or why |
|---|---|
| In the destination's record | Runs in other directories reach the same table through links. Each would find no record of it, search it, and take another run's equal line for its own. |
| A file for each table | A job with thousands of logs would write thousands of them twice. |
| In an extended attribute of the table | Many file systems have none, and the directory is to hold nothing of Towline's. |
| **A file for each directory that holds such tables** | One lock and two saves for each directory. |

With no ledger, content is all there is, and it is ambiguous: a line that is there may be the job's, or an equal one of a plain run. A
fetch that leaves exactly the job's file gives it the job's time, so that case is decided. In a file with other lines too, the job's
lines are taken as present if they lie there whole, and a note says so. `run` never searches, as it delivers a job for the first time.

## What the random test found

`tests/client/test_fetching_at_random.py` plays random changes in a real directory, takes a tree now and then, and fetches those with
patterns and with kills at any system call. It needs no daemon, so 500 seeds take two minutes. With the first version of this design:

- A name that the job had removed shared the inode of a log, and so looked edited after the append. All names are now recorded.
- Patterns hid submitted files from the plan, so a directory of them was set aside as the user's.
- A kill between a `chmod` and the record, for a file whose size and time stay, left a mode that no record knew.
- A killed fetch's draft made its own folder count as the user's.
