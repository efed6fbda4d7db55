# When a site's file or listing may stand in

Only the chosen options were built.

## Files

| Evidence that it is the submitter's | Verdict |
|---|---|
| Size and time of every surveyed file | A `stat` for each, and two small files written in one clock tick are alike. It was used for named files beyond 1 GiB, until [that gave a wrong answer](sites-commands.md). |
| A hash of every small file nearby | Slow, and a short secret can be guessed from its hash. |
| The directory's inode and time | Lost as soon as anybody adds a file, which would fail jobs on shared file systems. |
| **The directory's file system and inode** | Chosen. |
| **A hash of each file that the job or its text inputs name** | Chosen. Bringing those was rejected, since old logs name many files. |

A mirrored copy whose path is built at run time cannot be shown to be equal, so that job now fails and names both remedies.

## Listings of a folder that went in part

Python lists every folder that it imports from, so failing each such listing fails every script outside the inputs.

| Option | Verdict |
|---|---|
| Send the other names | Breaks the promise that only their hashes leave. |
| Bring the whole folder | It may be a project with its results, or a home. |
| Pass any listing by a Python | `Path(__file__).parent.glob` is the commonest wrong case. |
| **Ask Python which module is listing** | Chosen. `opendir` takes the GIL, and only when the interpreter itself calls it. |

The folder's plain files go too if nothing then stays behind, so that a program can scan its plug-ins. They are no part of the id of a
repeated submission.
