# The same script gives the same job, whoever submits it

A job's `sbatch` built its job by another route than the first submission. Nine bugs came from that, such as a second leg that ran on one rank and
completed. The options below were weighed by reading, and only the chosen ones were built.

## Towline's own options

| Option | Verdict |
|---|---|
| Read `#TOWLINE` lines in the proxy | They have placeholders and paths that only the submitter's machine can resolve. |
| Inherit every option | A plot would get 512 ranks, and a `--before` that makes a cold start would run in each leg. |
| Record what each line and the command line said | Chosen. It is `JobSpec.first_script`, since a `--batch` script has no `QueueJob`. |

The command line's sizes go to a later leg whose size directives equal the first script's. What a leg is remains a judgement.

| A leg is a script with | Verdict |
|---|---|
| Equal size directives | Built first, and wrong. A serial job with the model's `-n 1` or `-N 1` did its work once for each of the model's ranks. |
| The same name | A script that is generated for each leg would run on one rank. |
| A similar text | Short scripts are mostly the same set-up lines. |
| The same name, or the same launched programs | Chosen. Another script that launches the same program for other work still gets the size. |

## The copy of the script

| Place | Verdict |
|---|---|
| In each spec | 5,000 members with a script of 5 KB would exceed a submission's 24 MiB. |
| Among the inputs | A dependency changes those, and the user would see the file. |
| In the bundle, outside its ids | Chosen. Members share a bundle, which has each different text once. Keys of stored jobs still match. |

If the script is a template, each node unpacks the texts of all members that share the bundle, once.

## The script's name

Under Slurm `$0` lies in the spool folder, but under Towline it was the script's own path, and scripts count on that.

| Option | Verdict |
|---|---|
| Run the copy by its own path, and source it under the old `$0` if the text has `dirname "$0"` | Built first, and wrong. Results beside `$BASH_SOURCE` or `__file__` were lost, imports failed, and a script that asks whether it is sourced did nothing. |
| Write the submitted text over the file at the start | It would undo an earlier job's edit, and a script that rewrites itself would still run the new text. |
| Give the copy to every process that opens the path | `sed -i ... $0; sbatch $0` would submit the old text, and `cp` refuses a file that differs from what `stat` showed. |
| Give the copy to the first process that opens the path, until the file changes | Chosen: `native/files/batch_script.c`. It costs one comparison of strings for each opening in a batch job. |

The interpreter is started explicitly, by the submitted `#!` line, so the file may be gone. A restore empties the run directory, where the mark of the first
reader lies. After one, only the process that was started can get the copy, and only while the file is as it was at the start.

A job that another submits used to have the copy's name, and lost what it wrote beside that. It now has its own path if the file still has its text.
Otherwise `sbatch $0` needs the copy, so it runs from a folder of its own, in which a new file fails the job.
