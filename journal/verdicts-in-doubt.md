# Verdicts in doubt

**The problem.** "A guess may fail a job, and never passes one" made each gap in the reading of scripts a failed job. Testers failed [a year's mean](bugs/question-marks-fail-a-years-mean.md), [a Snakefile](bugs/glob-wildcards-fails-snakemake-jobs.md) and [`srun ./model && echo OK`](bugs/upgrade-fails-waiting-jobs-success-check.md), and each asked for one more pattern. The rules were narrowed instead. This replaces parts of [what a listing was for](what-a-listing-was-for.md) and [who gives the success text](who-gives-the-success-text.md).

| Rule | Now | What is lost |
|---|---|---|
| Listings, for another job's names | Only a pattern with no unknown part fails the job. Otherwise it gets a note, if a queue could have run it first. | A gatherer that uses `os.listdir`, and has no dependency on the writer, gets only the note. |
| Listings, for the user's names | As before. | |
| A script with one step | It may give the text after that step. | `srun ./model; echo OK` passes, as `./model; echo OK` does. |
| A trace | Under `set -x` with no `PS4`, a line without its plus counts. | A traced argument of several lines may pass. So may one whose line another process has split, as dash can in a pipeline. |
| A path outside | It is refused only before the script may have ended well. | Such a script gets a note, and fails when it runs. |

**When a queue could not have run the reader first.** It depends on the writer, or the writer had ended before the user submitted it, which the user may have learnt from `towline wait`. That second test is left out for Cylc and Snakemake, which know only what polls have told them. So members that list a shared folder with an unknown pattern still fail if one ends before the next is submitted, and has not come back.

**A wrong guess.** I took the script's output for a record of what came after the first step. A queue's script prints to a file, which is copied up to 25 ms later, so an earlier program's text passed when the machine was busy. The sizes of those files are now recorded at the first step (`pilot/lead/success/script_logs.py`). Noting the period of every write, as `--success-file` does, would have been exact too, but would slow each job that has only a text.

The step's own words are tried first, so whatever passed before still does. If the step printed the text where it does not count, as before `MPI_Init`, the script's words are not tried.
