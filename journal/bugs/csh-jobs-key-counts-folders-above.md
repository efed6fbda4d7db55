# A repeat of a `csh` job under its key is refused once a folder above its directory has changed

**Open.** `tests/known_issues/cases/csh-jobs-key-counts-folders-above/` shows it.

Kind: broken promise
Rank: 3
Area: Clients
Avoid: Look the job up with `status`.
Made by: no fix
Found by: a model testing the system

`csh` finds its directory by calling `stat` on each folder above it. Leaving out the times of those folders was tried. It breaks the promise for a job that prints `date -r ..`, which makes the same call.

The submitter's `$TMPDIR` is now left out, as `/tmp` already was. Its time made `test_pbs_gives_its_own_variables_and_files_and_only_the_variables_asked_for` fail wherever that variable was set.
