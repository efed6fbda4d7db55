# Leads about the clients and the job's software

Those that repeated have files in `bugs/`. These hold. A model ran each, unless its row says otherwise.

| Lead | Result |
|---|---|
| Tables and job files as people save them | 139 variants of three samples were given to the readers. Each read as its original did, or was refused with the cause. Two messages name the line but only hint at the cause: a Markdown fence around a table, and `1.0` for a member. |
| The 33 known bugs about software, under `--software site` | 25 were right. Six showed [two](bugs/sites-software-reads-two-versions.md) [bugs](bugs/sites-home-fails-sites-software.md). A script's own Python is the site's there, as promised, and a helper's private library fails the job with the remedy. |
| `mpiexec` after `&&`, in a variable or after an assignment passes the refusal | It does. With two ranks in it the job fails, and the message names the second `MPI_Init`; Open MPI's fails for its shared mapping. With one rank it prints what the script prints under `mpiexec`. |
| `--open-mpi` with a conda environment that has UCX, for a C program | Runs. For Python see [the bug](bugs/conda-open-mpi-fails-for-ucx.md). |
| A Python with the usual tokens set imports xarray and mpi4py | Runs, so the check on `os.environ` does not turn such jobs away. |
| `--input-from` splits hard links | By reading: it does, on purpose, as `cp` would. Each name has the right content, and a job that writes one must not change another that it took under a second pattern. |
| A fetch of an array after one of a member's rerun puts the older job into that member's folder | By reading: it does. Any series of fetches must leave what the last alone would, and the rerun can be fetched again. |
| A farm that picks its task by `SLURM_PROCID` | By reading: the variable is unset, as under `mpiexec`. Setting it would make libraries take the job for one of `srun`. |
| `rerun --from-checkpoint` of a chain | By reading: refused, with the cause, since the later jobs have no checkpoint. Resume the first, and submit the others with `--needs`. Mixing both in one request would be a feature. |
| An early signal to `run` with no deployment leaves something in `$TMPDIR` | Seen 4 times in 46, 1.5 s after the signal, with no process left. Not followed up. |
| A failed try that is first fetched after its rerun adds its rows too | It does, as any other job's would. An old job does not know of its reruns. |
| After a keyed repeat of an old cycle, a new job's `--input-from forecast` means the newest cycle's | By reading: it does, as a name is promised to. Changing that was rejected in `key-refuses-repeated-cycle`. Use the ids that the repeat prints. |

The other places that were suspected of the same mistakes as known bugs have been mended with those. They were checked by reading, and not run again.

| Place | File in `bugs/` |
|---|---|
| `Drain`, `SetPriority` and `Steer` come twice; a file keeps its size and time | `late-cancel-kills-next-job`, `key-ignores-brought-directory` |
| A link into the results; the mode of the user's folder | `link-into-results-dangles`, `fetch-opens-private-folder` |
| A killed fetch forgets its intention | `killed-fetch-drops-appended-lines`, `edit-after-killed-fetch-is-overwritten` |
| The success check passes over a file with an input's size and time | `old-log-passes-success-check` |
| Output is cut short after 5 s; a rescue mixes versions; shown lines are never compared | `run-exits-0-with-stdout-lost`, `rescue-skips-linked-output`, `live-output-is-spliced` |
| A lone member goes to `DIR` itself | `fetch-swaps-members-folders` |
| `lib*.a` is hidden; any command is swapped | `listing-hides-your-files`, `script-chosen-python-replaced` |
| A long search path is cut; programs share one folder of libraries | `long-stack-loses-library-folders`, `earlier-steps-library-is-loaded` |
