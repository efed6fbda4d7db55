# A script that names only nodes is submitted with `-n 4` and submits itself, and every later leg silently runs on one rank

Found by a model testing batch scripts.

**Trigger.** `towline run -n 4 --cores-per-rank 2 job.sh`, or the same options in a `#TOWLINE` line, where job.sh has `#SBATCH --nodes=1` and ends
with `sbatch job.sh`.

**Result.** The first leg does. The second runs 1 rank with 1 thread and completes, even when its own text has the line `#TOWLINE -n 4
--cores-per-rank 2`. `--name` is dropped too (seen), and so are `--memory-per-rank` and `--time` (read).

**Cause.** A call took its size, name and time from the queue's directives alone. Nothing recorded the first command line, or what its `#TOWLINE`
lines said.

**Fix.** The first submission records both, and `batch/own_options.py` applies them on both routes. That includes a `--batch` script with no queue's
directives. See [the design](../same-job-whoever-submits.md).

**Test.** `tests/end_to_end/test_same_job.py`, `test_the_command_lines_size_goes_to_later_legs_and_not_to_other_work`.
