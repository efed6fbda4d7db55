# When a program's own restart set is whole: declared, then checked

**This design was [deleted](markers-are-deleted.md).** What follows is its history.

`--checkpoint files` without a marker inferred the end of a set from lulls in the program's writes: 357 lines of heuristics. They
gave no torn set in 261 checkpoints, but three kinds of program could defeat them, since writes alone do not show whether a rest
is the end of a set or its middle. The inference is gone. Its last version is at the `baseline` tag, in `pilot/restart_files.py`
and `pilot/restart_sets.py`.

A single marker is not enough in its place. MITgcm and NEMO end a set on one file for each rank, with no barrier after it.

| Option | Verdict |
|---|---|
| A command that judges the directory | General, but content cannot show that a file overwritten in place is finished, and every user writes a script. Not built. |
| A glob and the number of files in a set | Unsound: a rank that is two sets ahead stands in for one that has written none. |
| The same, with a placeholder for the step in the name | Sound, but braces already stand for parameters, and names that are reused need a second rule. |
| **Markers counted for each rank** | Equal counts show that all are at one set, whatever the names. |

Counting is only the trigger. The verdict is taken with all ranks parked, and also asks that no rank has harmed the files of its
last share since. That needs no list of restart files: they are whatever the rank closed on the way to its marker.

## What the single marker had got wrong

- `echo 1 > done` closes a descriptor before it writes, so the marker counted while it was empty. A closing now counts only if a
  read lease shows that no writer is left.
- gfortran opens files for writing in order to read them, so reading a marker at the start counted as writing it. The file must
  now have changed.
- If parking failed, the held writer ran on after 5 s and the capture was still taken.

## Wrong guess

*Each node can decide by itself that its share was the last.* Two nodes then both did, and parked twice at once. The hub's order
now picks one.

## Tried on MITgcm

The baroclinic gyre, four ranks on one or two nodes, rolling pickups every 40 of 1,500 steps, and a script that picks the newest.
Real processes, stopped and restarted four times (from steps 40, 80, 120 and 200): all 207 `.data` files other than pickups equal
those of an uninterrupted run under `mpiexec`.

## What stays the user's word

With one marker, the other ranks must not begin the next set before they hear from its writer. Comparing their changes with the
marker's place in the hub's order was worked out and dropped: such a program can also overwrite its set before the marker is
written, which nothing can see, so the check would only narrow a race that `mpiexec` has too. Markers for each rank close it.

## Which files are rewritten as a matter of course

Copies from before a restart were first left out only for a file that was seen written anew between two checkpoints of one
incarnation, and only if the first node had written it. A campaign of faults found whole restart sets copied once for each restart.
The first node hears of every truncation and removal, so it now counts those: a file that is emptied twice in one incarnation, and
has not grown, is no history. Once is not enough, since a model may create its history file twice at the start. That the restarted
program has read the file is no proof either: it may only check the header. With one set in each incarnation, copies are still kept,
and `--restart-files` avoids them.

## What the copies could still lose

Reading the rule for losses found three. A script that clears `hist_*` at each start, and does not make the same names again, lost them.
A direct-access history whose first few records were overwritten lost those, being under a tenth. A small history that was created three
times at the start passed for a routine. Now whatever is discarded before an incarnation's first marker is kept, and proves no routine. A
file that loses any bytes without growing is kept too. The price is a needless copy of a scratch file or an old restart set that the program
removes early, which `--restart-files` avoids. A file that loses under a tenth and also grows is still taken for one that is appended to.

## A marker that never comes

Such a job said why it restarted, but went on for ever. Failing it after a fixed number of restarts would also fail a job that is only
unlucky: with preemptions every half hour and a set every hour, seven runs in a row save nothing on average. So lost run time is compared with
the job's longest run. It fails at 3.5 times that, and a run that did not meet its wall limit counts for a tenth.

## Copies without guesses

The rules above lost records in five more ways: fill values, a first record, a monthly rename, a cut that started afresh, and `$TMPDIR`. Each
came from a guess that a lost byte did not matter. The question is now turned round. Any lost byte keeps the copy, and it is left out only on
proof: the file begins with it, or it belongs to a restart set.

| What makes a file part of a set, with no `--restart-files` | Verdict |
|---|---|
| Nothing but being a marker | Sound, but each restart of MITgcm would add two whole sets to the output. |
| A name like a marker's | `run.nc` beside `run.done` is a history. |
| The restarted program reads it | A model may read its history's header, and does not read the older of two rolling sets. |
| It is rewritten, and has not grown | The old rule. It cannot tell fill values or a rename from a rewrite. |
| **All of it was written between two markers, and such a version is later replaced with no restart between** | A history grows over several sets, so it has no such version. |

What is left of a guess: a buffer that is written whole for each set, archived by copying *after* the marker, and emptied at the start. A
restart by hand loses it too. With `--restart-files`, nothing is inferred.

## Signs of a state

That rule still lost a series of one size, and kept a state in text that had grown twice. Both came from judging by the writes alone.

| Further fact | Verdict |
|---|---|
| The restarted program read the file before changing it | Used. Alone it leaves copies of status files, and of the older of two rolling sets. |
| Two versions differ in most bytes | So do a file of fill values and the same file with its records. |
| Some byte changes at every set | So does the count of records in a series' header. |
| **Of the bytes that one version changes, most get a third value in the next** | Used. A version that is read half written shows fill values or records, and so no third value. |
| Comparing at the cuts, in the store | Cuts are rare, and the version before would have to be kept. Each node samples 4 KiB of its own files at a whole set instead, for the first ten versions. |
