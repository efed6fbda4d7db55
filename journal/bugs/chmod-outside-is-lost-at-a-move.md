# `chmod +x` of a brought tool succeeds, but after a move the tool gets "Permission denied", and the job completes without it

**Open.** `tests/known_issues/cases/chmod-outside-is-lost-at-a-move/` shows it.

Kind: wrong answer
Rank: 2
Area: Files
Promise: docs/software.md: "What is brought cannot be changed." docs/files.md, of a program that "Changes a file outside": "Each of these fails the job, and names the file."
Trigger: a script runs `chmod +x` on a tool outside its directory that went with the job, uses it, loses its pilot, and uses it again.
Expected: the job fails at the `chmod` and names the file, or the mode lasts through the move.
Got: `chmod` returns 0 and the first call works, though `ls -l` still shows the old mode. The second call gets "Permission denied", the script goes on, and the job is `completed`. `touch -c -d` of a brought file also returns 0, and `stat` goes on showing the old time.
Cause: native/files/data.c:241 (`change_by_path` passes every change of mode or times outside), only read. So the call changes the node's copy of the bundle, which is in no checkpoint, and which the other jobs with that bundle on the node share.
Repeats: 2 of 2
Control: with the tool in the input directory, both calls work.
Known: no
Fix: send `WRITE_OUTSIDE` for a change of mode or times by path too, as `change_by_fd` does, unless the call changes nothing. A site's own files and all folders outside pass in the same way.
Found by: the tester of the working directory
