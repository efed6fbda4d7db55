# A login script that a job submits did not read the profile

Found by a model that read `batch/next_jobs.py`.

**Cause.** The profile lies on the submitter's machine, and ran there once, at the first submission. A `#!/bin/bash -l` script that a job submitted with its own variables got only those. Under a queue the profile runs
again, and can set back a variable that the job has changed.

**Fix.** If a job names `sbatch` or `qsub` and has a login script among its files, the first submission runs the profile with marked values (`programs/profile_trials.py`), and the call fills the job's values in
(`batch/login_profile.py`).

- A variable that the job's scripts assign, and that the profile sets or reads, is tried alone: extended, replaced and unset. That tells `X=a` from `X=${X:-a}`, `X=a:$X`, a guarded block, and `Y=$X/out`.
  Halving finds the variables that the profile only reads.
- The profile's other variables can be changed only by a tool such as `module`. They are tried in one run, since a centre's profile has a hundred and takes a second.
- If the profile decides or computes something from a marked value, a call that has changed that variable is refused.
- A marked value takes the same branch as none in `case $COMPILER in intel)`, `[ -d "$WORK" ]` or `[ -n "$A" ] && [ -n "$B" ]`, so at first these silently gave the wrong variables. The profile now also runs under `set -x`,
  which shows the variables in its conditions. A call that has changed one of them to an untried value is refused.
- That alone would refuse `export LC_ALL=C` wherever a profile compares it with `LANG`. So the values that the scripts spell out are tried as they are, and count if one more run with all of them gives the sum of their effects.

| Option, by reasoning | Why not |
|---|---|
| Lay the login's variables over the job's | A profile that adds to `PATH` would then replace it. |
| Refuse the call where the two differ | `PATH` nearly always differs, so ordinary chains would stop. |
| Run the profile only twice, with all variables marked in the second run | A marked guard such as `PROFILE_DONE` changes what the profile does to all the others. |
| Run the profile on the node | It would read that site's `/etc/profile`, and its secrets would have to travel. |

**Limits.** [A later fix covers more cases](next-leg-misses-a-branch-of-the-profile.md). The profile runs ten times or more for such a submission, with any side effects that it has.

**Tests.** `tests/programs/test_profile_trials.py` compares the result with the profile's own. `tests/end_to_end/test_as_under_a_queue.py` runs a chain of three legs.
