"""Writes a job's files into a directory that may hold the user's own.

    view      which entries belong in the directory, given where the job's links lead
    choice    which of those the user's patterns ask for
    record    what earlier fetches wrote there, which tells Towline's files from the user's
    ledger    which jobs' lines have been appended to which file
    receipts  which jobs were submitted from here, and whose changes the directory has had
    inherited the changes of earlier jobs that come with this one's, since the directory has not had them
    contents  tells versions apart by reading, where sizes and times cannot
    plan      what to do about each path
    merging   whether a job's lines may follow what others have added to a file
    transfer  brings the missing content into drafts, which are temporary files
    commit    changes the directory, once all of that has arrived, with `folders` and `appending`

`destination` takes one job through these steps. A name such as `real` means an absolute path on this machine.

Rules:
- Nothing that the user made or changed is overwritten or removed. It is left alone, or renamed to NAME.yours.
- Another job's file counts as the user's, unless this job's descends from it. A delivered file is never removed.
- Nothing is written through a symbolic link. A link's target is written only if it was recorded at submission.
- A path is compared with what the last fetch of the job wrote there, or else with what was submitted.
- An inode here has one step at most. It changes in place only if each of its names that stays is to get that content.
  Within that rule, a file in the submitted directory keeps its inode exactly if it did in the job.
- A job that goes on from another's checkpoint counts as that job.
"""
