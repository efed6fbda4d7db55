# Every place moves forwards

**The problem.** [Only the submitted directory](directory-moves-forwards.md) refused an old leg, so [a look at one wound scratch back](bugs/look-at-old-leg-winds-scratch-back.md). A single file of `--writes` was no place at all, so it [never reached the archive](bugs/archived-file-never-reaches-the-archive.md).

**Decision.** `client/forwards.py` asks of each path of `--writes` whether the job's version may go there. If not, it goes below `outside/`, with a note. The answer is no if a follower has replaced or removed something that the job wrote there, and has completed. For a fetch to another directory, it is also no if the place has had part of such a follower, or has had the job and then any later one, and the job's files are no longer as it left them. That last rule needs only the receipts, so it covers removed followers, and a run that went on without a dependency.

| Rejected | Why |
|---|---|
| No, whenever a follower has completed, as for the submitted directory | A plot that follows 300 members would keep all their files out of the archive, though it has replaced none. |
| Refusing the fetch | The refusal for the submitted directory advises this very fetch. |
| Deciding file by file | Receipts mark whole jobs, so a follower could not tell what the place has had. |
| A receipt for each single file | The same file may be another job's link's target, or belong to a job of an earlier release, and their lines are in the submitted directory's receipts. |

So single files are written under the submitted directory's record and receipts, as a fetch of only those files to that directory would be. If lines are appended, the job counts as partly fetched there.

**Cost.** A fetch of an ended job that changed a path of `--writes` lists the later jobs once, and reads the inputs of those from the same directory or place that completed later. It reads the output of each follower until one has replaced something.
