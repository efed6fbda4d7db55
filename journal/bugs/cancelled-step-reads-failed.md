# `sacct` showed a step that its script had cancelled as `FAILED`, with status 137

**Fixed.** A model noted it while fixing `scancel` of steps. `test_sacct_shows_a_cancelled_step_as_cancelled` shows it.

**Cause.** Only the step's status was recorded. A script that counts failed steps thus also counted a monitor that it had ended itself.

**Fix.** The step's record notes a `scancel` that kills it while it runs, and it then reads `CANCELLED`, with `0:9`. Going by the status 137 was rejected, since a step may exit with that.
