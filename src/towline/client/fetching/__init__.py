"""Writes a job's files into a directory that may hold the user's own.

    view      which entries belong in the directory, given where the job's links lead
    record    what earlier fetches wrote there, which tells Towline's files from the user's
    contents  tells them apart by reading, where sizes and times cannot
    plan      what to do about each path
    transfer  brings the missing content into drafts, which are temporary files
    commit    changes the directory, once all of that has arrived

`destination` takes one job through these steps. A name such as `real` means an absolute path on this machine.

Rules:
- Nothing that the user made or changed is overwritten or removed. It is left alone, or renamed to NAME.yours.
- Nothing is written through a symbolic link. A link's target is written only if it was recorded at submission.
- In the submitted directory a file keeps its inode exactly if it did in the job.
"""
