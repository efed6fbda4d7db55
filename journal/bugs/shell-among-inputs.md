# shell-among-inputs

Found by a model that tried a public report on a workflow's shells. `./bash` in the input directory was looked for at the site.

**Cause.** A shell was known by its name alone.

**Fix.** One that is named by a path among the inputs is the job's own.

**Test.** `tests/programs/test_scripts.py`.
