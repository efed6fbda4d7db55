# A secret with an ordinary name goes with the job

This is a stated limit, and no bug that can be mended. Nothing was built.

A job's variables and input files are stored at two sites. Towline holds back what looks like a secret by its name (`TOKEN`, `.ssh`), by its mode, or by its value (a private key, a
password in a URL, a long random word). `OCEAN=hunter2`, or a password in a namelist, looks like any other setting, and no rule can tell the two apart.

| Option | Why not |
|---|---|
| Send only the variables that the job names | Libraries read names that they build at run time. An empty value would then be a silent wrong answer, and `sbatch` passes them all. |
| Send a hash of each name, and fail a process that asks for a variable that stayed | Shells and Python copy the whole environment as they start, so the request is never seen. |
| Encrypt stored data | A site needs the key to run the job, and its one account can read both. |

What bounds it: only the deployment's sites get the data, `--site` limits where a job runs, `env -u NAME towline submit` leaves a variable out, and `remove` deletes the job's data.
Data at rest and messages inside a site are unencrypted for the same reason as the last row. `docs/security.md` states that.
