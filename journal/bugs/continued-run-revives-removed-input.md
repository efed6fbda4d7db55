# `--input-from 'ID:*'` brought back an input that the earlier job had removed

Reported by a model testing the clients. The first leg removed a flag for a cold start. The second was submitted from a directory that still had it, started cold, and exited 0.

**First verdict, which was wrong.** We called it meant, because legs that each use up an input, by `mv namelist.next namelist`, would lose theirs. But content tells the two apart:
the next leg's `namelist.next` is another file. And an input that really is the same would be missing in a second `mpiexec` run in that directory too.

**Fix.** `store/tree_join.py` drops an input that matches the pattern if the other job started with a file of that path and content, and ended without it. Links compare by
their text, and a folder goes once it is empty. What another job gives stays, in either order. If the other job's inputs are destroyed, and one of the job's own files could have been removed, the job fails.

**Options.**

| Same file means | Result |
|---|---|
| The same path | Loses the next leg's new namelist. |
| The same size and time | A flag that a driver touches again, or a fresh checkout, comes back. |
| The same content | Chosen. Only files of equal size whose extents differ are read. |

**The third leg.** With only that rule, the flag came back in leg three: leg two never had it, so it had not removed it. The joined tree therefore lists the submitted files that it dropped
or replaced (`Tree.displaced`), and those count as versions that the job had. Carrying every removal down the chain would have kept each removed restart file's chunks for ever.

A flag that is put back after a leg that was submitted without it is a new input. The user has asked for it, as in a third `mpiexec` run after `touch cold`.

**Templates.** A filled template always stayed, so a flag came back if it was one. It now counts like any input, by its filled content. If the next leg omits `--template`, its file is the unfilled text, which the
earlier job never stored, so nothing tells it from a new file. That job fails, and names the remedy. `Tree.displaced_filled` carries this down the chain.

**Test.** `tests/cli/test_next_leg.py`.
