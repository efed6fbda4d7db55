# A login script that a job submits does not read the profile

Open. Found by a model that read `batch/next_jobs.py`.

**Cause.** The profile lies on the submitter's machine, and runs there once, at the first submission. A `#!/bin/bash -l` script that a job submits with its own variables gets only those. Under a queue the profile would run
again, and could set back a variable that the job had changed.

| Option, by reasoning | Why not yet |
|---|---|
| Lay the login's variables over the job's | A profile that adds to `PATH` would then replace it. |
| Refuse the call where the two differ | `PATH` nearly always differs, so ordinary chains would stop. |
| Run the profile twice at the first submission, to learn which variables it sets and which it extends | Not tried. |

**Test.** `tests/known_issues/test_later_legs.py`.
