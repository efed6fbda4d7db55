# The same script gives the same job, whoever submits it

A job's `sbatch` built its job by another route than the first submission. Nine bugs came from that, such as a second leg that ran on one rank and
completed. The options below were weighed by reading, and only the chosen ones were built.

## Towline's own options

| Option | Verdict |
|---|---|
| Read `#TOWLINE` lines in the proxy | They have placeholders and paths that only the submitter's machine can resolve. |
| Inherit every option | A plot would get 512 ranks, and a `--before` that makes a cold start would run in each leg. |
| Record what each line and the command line said | Chosen. It is `JobSpec.first_script`, since a `--batch` script has no `QueueJob`. |

The command line's sizes go to a script whose size directives equal the first one's. If both have none, that alone would match every `--wrap`, so the name
or all directives must be equal too. This remains a judgement: a plot with the model's own `--nodes=1` gets the model's ranks, as it would get a whole node
under Slurm.

The options of a call of `sbatch` override `#TOWLINE` lines. In a job they always had, and the stand-in now does the same.

## The copy of the script

| Place | Verdict |
|---|---|
| In each spec | 5,000 members with a script of 5 KB would exceed a submission's 24 MiB. |
| Among the inputs | A dependency changes those, and the user would see the file. |
| In the bundle, outside its ids | Chosen. Members share a bundle, which has each different text once. Keys of stored jobs still match. |

If the script is a template, each node unpacks the texts of all members that share the bundle, once.

Under Slurm `$(dirname "$0")` is the spool folder, but under Towline it was the script's own, and scripts may count on that. Sourcing the copy with the old
`$0` keeps it. For all scripts that would be wrong, since `[[ $BASH_SOURCE == $0 ]] && main` would do nothing, and `sbatch $0` would send an edited file. So only
scripts that take a folder from `$0`, and do not name `BASH_SOURCE`, run in that way. They too run the submitted text.
