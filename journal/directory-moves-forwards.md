# The submitted directory only moves forwards

## The problem

A follower starts from the user's directory and the changes that it lacks. Whether a file there is the user's write or a job's old version is read from receipts and file times. Any job could be fetched there, in any order and in part, and four open bugs came from that. In [one](bugs/fetched-table-outlives-its-removal.md), a table that a job had moved away silently came back.

## Decision

**A fetch to that directory is refused once a follower of the job has completed** (`client/forwards.py`). The follower's fetch brings both. `run` and the stand-ins bring each leg back in its turn, and are not asked.

**Lines that a fetch adds to a shared file are dated by their job,** or just after the file's last write if that is later. They used to get the time of the fetch. That was the real cause of the silent bug: the file then looked newer than its removal. The removal of such a file had been dated by its job's end to make up for it, which [lost a file of the user's](bugs/follower-lacks-table-that-you-wrote-after-its-removal.md). Now both have their own times.

| Rejected | Why |
|---|---|
| Refusing once a follower has ended in any way | After a leg blows up, going back to the one before is the usual remedy. The dating covers that case. |
| Refusing every partial fetch of a leg | `--exclude` is the remedy for a delivered file that has been moved, and the newest leg's files are never old. |
| Fetching the follower in the job's place | Whoever asks for an old leg may want its restart file, and would get another. |
| One ordered history for each directory | It is a new stored format, and reruns and restores need a way to revert. It is worth building only if this area goes on breeding bugs. |

## Costs and limits

Such a fetch lists the later jobs, and reads the inputs of those that came from the same directory and completed later, until one has had this job. It was not timed. The code that copes with a directory that goes back stays, since reruns and unordered jobs still put older files over newer ones.

A fetch cannot date a file that belongs to another account, so that one keeps the fetch's time. So do the files that an earlier release has merged.
