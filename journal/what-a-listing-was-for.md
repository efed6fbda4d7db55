# What a listing was for

**The problem.** [A job completed on a stale glob](bugs/listing-misses-your-change.md). But nearly every job lists its directory, and users add files there all day. `cat obs/*` and `rm -f obs/*.tmp` list a folder with the same calls.

**The choice.** The job records facts: the folder, the time, and whether a shell or another program listed it. Python's imports, tools that tidy up, and an `ls` that prints to the job's output are left out there. The client then takes the patterns from the job's script, and from the scripts among its inputs that it has read. Where no pattern accounts for a listing, names like those in the folder count. `client/listings.py` has the rules.

These options were weighed by reading, and not built.

| Option | Why not |
|---|---|
| Count every new name | Any job with a glob or an import would fail when its user saves a note. |
| Count a listing only if the job then reads all the names | It misses a count of files, an empty folder, and the choice of the newest restart file. |
| Count every name like one that the job reads | It fails a loop that writes `in.$i` and submits, if the script has any glob at all. |
| Take the pattern from the process | bash, dash and Python each match names with their own code. |
| Count any change of a file that was only tested | `[ -f log ]` would fail each job of an array that appends to that log. |

**What it costs.** The rules are a guess at intent, and so err both ways. A job that copies `*.nml` and uses one of them fails if the user has added another by then, unless that was for the next submission of the same script. A job that counts all names in its own directory passes if the new one is unlike the others.
