# What a listing was for

**The problem.** [A job completed on a stale glob](bugs/listing-misses-your-change.md). But nearly every job lists its directory, and users add files there all day. `cat obs/*` and `rm -f obs/*.tmp` list a folder with the same calls.

**The choice.** The job records facts: the folder, the time, and whether a shell or another program listed it. Python's imports, tools that tidy up, and an `ls` that prints to the job's output are left out there. The client then takes the patterns from the job's script, and from the scripts among its inputs that it has read. Where the scripts take all of a folder's names, the user's count if they are like those there. Other jobs' names count only by a pattern that the job's own uses bear out, or by a command that takes all of a folder's names. `client/listings.py` has the rules.

**A first attempt was undone.** It judged other jobs' names as it did the user's. Five of the ten tests in `tests/end_to_end/test_job_graphs.py` failed, two of them graphs with no race, since each job runs `find d` while others fill `d`. A model that tried to break it found more sound jobs that read `FAILED`, and reading it again showed the last four:

| Sound job | What passes it now |
|---|---|
| Members search for their own files, with `glob.glob`, `find -name` or `ls` into a log | Alike names count only for the user. A pattern that matches a file which the job wrote is taken to be after its own, unless the script computes with the count. |
| A pattern is used after `cd` to a scratch folder | A pattern with no folder belongs to the last `cd` before it. For other jobs, the job must also have used all that it matches. |
| A Python script is edited while it runs, and then prints a warning | A process's later openings of a `.py` file do not count. |
| A job holds an input open while its user replaces it, and is then held and released | Each node knows what was read before the restore, and counts a later read only after an opening. |
| A member picks `restart.$MEMBER.*` among those of all members | A variable stands only for its values in names that the job used or wrote. |
| `cp *.nml` at the start and `gzip *.nc` at the end, with a new namelist in between | A pattern is dated by the uses of its names, if those are earlier than the folder's last listing. |
| `(a + b)*t` in a Python script passed for a pattern that matches `notes.txt` | A word that looks like a product or a subscript is none. |
| `ls -l old.log`, after the user has removed that | What `ls` prints to the job's output is no test. |

**A second attempt guessed too much.** It took any star in any script for a pattern, inferred a variable's value from the names that the job used, and counted alike names for any listing that no pattern explained. A model soon found five more kinds of sound job that failed: [a product](bugs/product-in-script-fails-sound-job.md), [an underscore](bugs/case-name-with-underscore-fails-sound-job.md), [a run's folder](bugs/pattern-in-run-folder-counts-at-the-top.md), [a vain search](bugs/search-that-finds-nothing-fails-sound-job.md) and [`/bin/rm`](bugs/rm-by-path-fails-sound-job.md). A rule for each would have left the next kind. So failure now needs certainty: `programs/script_patterns.py` splits shell code into commands and words, and leaves out whatever it cannot resolve. That replaces the table's rules on alike names, variables and products. [What it gives up](bugs/unexplained-listing-misses-your-file.md) passed in silence in the last release too.

These options were weighed by reading, and not built.

| Option | Why not |
|---|---|
| Count every new name | Any job with a glob or an import would fail when its user saves a note. |
| Count a listing only if the job then reads all the names | It misses a count of files, an empty folder, and the choice of the newest restart file. |
| Count every name like one that the job reads | It fails a loop that writes `in.$i` and submits, if the script has any glob at all. |
| Take the pattern from the process | bash, dash and Python each match names with their own code. |
| Count any change of a file that was only tested | `[ -f log ]` would fail each job of an array that appends to that log. |

**What it costs.** The text does not show which commands ran, nor what became of a name. A job that copies `*.nml` and uses one of them fails if the user has added another by then, unless that was for the next submission of the same script. [A job whose scripts do not explain its listing misses another job's file](bugs/listing-misses-other-jobs-file.md) in silence.

## Every name counts, unless the listing is explained

All of the above lets a listing pass unless the scripts prove what it was for. That left three silent wrong results, each of them ordinary: a variable in a pattern, a list of names in a file, and a removed name. The rule is now the other way round, so a gap in the reading of scripts fails a job and names the file.

- The job records which kind of program listed: a shell, `ls`, `find`, Python or another. A pattern explains only its own kind, so `ls -lt | head` no longer hides a model's listing.
- A variable in a pattern stands for anything. A pattern in a variable, in `eval` or in `sh -c` leaves every listing by a shell unexplained.
- Other jobs' names count like the user's, and a name that has gone like one that has come. The one exception is `ls … | tail -n 1`, since [tidying old restart files](bugs/tidied-old-restart-fails-next-leg.md) is everyday work, and the name that is picked is judged by its use.

That deleted the rules on alike names, on gatherings, on counts and on a job's own matches.

| Rejected | Why |
|---|---|
| A warning for any listed folder that has changed | It is no fix: a tool that reads `sacct` never sees it. |
| Counting every name for every listing | `cp *.nml` in a shared directory would fail each member that starts after another has ended. |
| Letting a pattern whose folder is unknown apply everywhere | `cd $work; cp *.nc ..` would do the same. It applies only where the job used a match or looked for one in vain, as an expansion there would have made it do. |

**What it costs.** Sound jobs fail that used to pass: a member that picks its own files from a shared folder with `restart.$ID.*` or `os.listdir`, if another's have arrived by then. Of the 58 scripts in the table of `tests/client/test_listings.py`, 18 now count more names, and none fewer.

**Members' own files.** Members that share a folder mostly tell their files apart by `$1`, an exported variable or `$SLURM_JOB_ID`, and all of those failed for each other's files. The node that starts the script knows these values, so it writes them into the patterns of the text that it records (`shell/given_values.py`). It leaves alone a variable that the script mentions in any other way, and all of them if the script sources a file. Recording the pattern itself was weighed again. Only bash shows its current command, through symbols of its own that no release promises, and dash and csh show nothing. A value that the script computes, and Python's `glob` with an f-string, still stand for anything.

**What is left.** Two listings of one folder by one kind of program are one record. So a pattern that the scripts show can still hide another that they do not, such as one in a script that the job has written.

**Cylc and Snakemake.** Their jobs were exempt, since these tools submit a job only once its declared inputs exist. That says nothing of a file that a task reads without declaring it, or that the user edits while it waits. They now get the same check, without the folders in which the tools keep their own records.
