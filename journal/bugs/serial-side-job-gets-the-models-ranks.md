# A serial job that a model submits gets the model's ranks

Found by a model testing new fixes.

**Result.** After `towline run -n 3 model.sh`, a `post.sh` with `#SBATCH -n 1` appended its row three times.

**Cause.** The fix for legs that ran on one rank took every script with equal size directives for a leg.

**Fix.** A leg must also have the first script's name, or launch its programs. See [the design](../same-job-whoever-submits.md).

**Test.** `tests/batch/test_legs.py`.
