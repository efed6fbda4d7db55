# Merging the changes of followed jobs

**The problem.** A dependency reused the join of `--input-from`, which knew only two trees. It guessed from dates and contents who had
written a file. Testers found over twenty ways to a wrong directory, and 27 of 40 random graphs of six jobs failed, 9 of them in silence.

**The choice.** Record the facts. A job's inputs list the jobs whose changes they hold, and each changed path's writes. The submission
says which jobs the user's directory has had. `store/tree_history.py` keeps this, and `store/tree_follow.py` has the rules.

| Option | Outcome |
|---|---|
| Replay every ancestor for each job | Not built. A chain would cost the square of its length, and earlier legs could not be removed. |
| Keep every write for ever | A first rough build did. A chain's removals and appends then grow without bound. |
| Forget the oldest beyond 1,000 and one for each entry | Chosen. The forgotten jobs are recorded, and so are the removed paths with their numbers blanked. |
| Refuse every merge that lacks a forgotten job | Not built. After a plain fetch of a long chain, any file of the user's would have stopped the follower. |
| Treat `chmod` as a whole write | The rough build did. That undoes the user's edit and clashes with an unordered append, so it is an append of no bytes. |
| Date a write by the file's time | `mv` and `tar` keep old times. The time counts only if it lies within the job's life, and else the job's end does. |
| Let a side job wait for the earlier leg's | Not built. It would close the race, but would run analyses one at a time, and a monitor would stop its chain. |

**A wrong guess.** Where forgotten appends were partly had, a file that was a prefix of the other's was taken to hold just those. Seed 48 of
the random graphs lost a row, since another job had appended an equal line. A prefix now counts only if no other job has written there.

**More random graphs.** On a real deployment, seeds from 1000 on went through every route of `tests/end_to_end/test_job_graphs.py`. Over 800
runs ended, and none differed from a plain directory. The graphs of nine jobs in `tests/store/test_following.py` did: seeds 1597, 3560 and 4085
each lost a row. The rule that leaves out rows which the user has copied had taken a fetched row, or its time, for such a copy. It now applies
only if the fetched writes are the first in the giver's order, and only to lines that follow each other. Seeds 1000 to 10,999 then all agreed.
The real runs came before that change, and before the rules for a branch's parent and for two side jobs.

**Stored jobs.** Inputs that `1d6c495b` gathered have no history. What differs from the chain's first inputs is credited to the leg's
submitter as whole writes, and given files to the one job that was followed, or else to the job itself. Such a chain is walked once.

**Costs.** A leg's gathering also reads its submitter's inputs. In a chain of 200 legs that each replace 50 files and append a line, the
median time from one leg's start to the next was 0.45 s for legs 2 to 11, and 0.49 s for the last ten, on one busy machine. Inputs keep the
first submitted version of each changed file, and what earlier jobs left in written folders that this one does not carry. They also grow by
one or two numbers for each earlier job. A follower waits while an ended job's last files have only one copy, and a leg waits for up to
`patience_s` for a side job whose script is over.

**What remains.** Only a date tells whether the user wrote a file before or after a job that has not been fetched. A removal
[has its own date](bugs/follower-lacks-file-that-you-wrote-after-its-removal.md). A job learns what its giver's directory had been fetched only from its own directory, so one that a script submits must
name those earlier jobs too.
