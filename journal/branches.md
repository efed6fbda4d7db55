# Branches, and analyses that do without some members

## The problem

Groups start an ensemble from one spin-up, and some members blow up. `--input-from` needed a spin-up that had completed, and one failed member failed the analysis.

## What a branch is made of

Two things existed: `rerun --from-checkpoint` makes a job whose first checkpoint is another's, and `put` ties files to a checkpoint. A branch is both in one commit.
Only this was built. The others lost on these arguments.

| Design | Why not |
|---|---|
| Write a new checkpoint for each member, with the files in its tree | The client would rewrite pages that only proxies write, and `put` would exist twice. |
| The client makes held copies, and then calls `put` and `release` | A client that dies half way leaves members without their files. |
| Forbid the parent's removal while it has branches | Not needed: roots are kept by whoever names them. |

The branch's record names the checkpoint until the branch is removed, and not only until it has two of its own. Otherwise `rerun --failed`, or the loss of its own
checkpoints, would start it from the spin-up's inputs, without its files, and it would complete as a member. The price is one checkpoint for the whole ensemble.

The client pins the checkpoint while it checks the files against it. The pin remembers the checkpoint's number, so a parent that is cut every second cannot outrun a slow check.

## A changed file that is never read

What the model has read is in its image. Nothing tells in advance whether it will read the file again: one that polls a parameter file has read it too. So the member
fails at its end, and its history warns from its first checkpoint on. That is late, but any earlier limit would be a guess, and would fail next year's forcing.

| Evidence of a read | Fault |
|---|---|
| The access time | It goes with the file when a script reads and removes it. It is also set when a script overwrites the file and the model reads that. |
| A mark set by the library | A restored process keeps its old C. |
| **The request for the content** | Chosen. Put files stay in the store until they are read. Unread ones are now left out of every prefetch. |

I first assumed that a job which has overwritten the file never asks for it. It does after a restart, and one test run in ten passed such a member even without reading then, probably since the
read came before the proxy had heard of the write. So a request no longer counts once the file has been emptied.

The content also comes unasked for a static program, or a library's name. Then the access time decides. A read by `cp` or `tar` in a batch script counts like the
model's, since scripts do copy namelists into run directories. One in `after` does not.

## What members would share

| Thing | Decision |
|---|---|
| `TOWLINE_MEMBER`, arguments, `SLURM_JOB_ID`, the output file | Frozen in the image. Later steps get the parent's member too, or `after` would look for other names than the ranks wrote. So members with equal files are refused. |
| A delivery's directory | Refused: all write the same names, and the first would block the others. |
| Files that the parent has delivered, which the checkpoint names by place | The parent's rounds list the checkpoints that it has lent, so it keeps their pieces when it replaces such a file. |
| `--writes` | Refusing would turn away a spin-up that has run for days, and writing back would replace its results. `fetch` writes a member's versions beside its other files. |
| Calls of `sbatch` before the checkpoint | Each member repeats them, so jobs share an alias. An alias and `singleton` now mean only jobs of the caller's own branch, or else of its ancestors for an alias. Otherwise a member's next leg would take its siblings' files. |
| Puts and signals at that checkpoint | As for a rerun: files come, signals do not. |

## `--needs-at-least`

The job is gathered as if it had never named those that did not complete. One trap: an earlier cycle's `m7/restart.nc` in the input directory used to be replaced, and would now
pass for member 7's. The job fails if a file that no completed job wrote matches a missing job's pattern and directory: see
[the bug](bugs/stale-file-passes-for-a-missing-member.md).

## Tests

`tests/coordinator/test_branches.py` and `python -m tests.simulation --ensembles` put both under the simulation's invariants. `tests/end_to_end/test_branch.py` has each rule on real processes.

Seed 44 of `--ensembles --events 2` once reported collected data, of a job that was no branch, in a deployment of one site. Rot took a chunk at one server, and 37 ms later the site's last copy was deleted with no
request in between. That fits a sweep which was dropping a surplus copy after it had checked the other, and no store can prevent that. The check was left as strict as it is.
