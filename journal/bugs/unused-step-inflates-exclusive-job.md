# A script with `--exclusive -n 2` mentions a step of 512 ranks that it never runs, and each rank gets 256 cores and threads

Found by a model testing recent fixes, and made by 85ab8ba4.

**Cause.** Any step in the text raised the cores of each slot, by the last value of its variables. The default number of threads then followed those cores.

**Fix.** The job records the cores that a task asked for, and the default threads follow those. A step raises the cores by the least value of each variable, and not at all from a here-document. One in a branch or a function counts by its `-c`, but for no more ranks than the job has tasks. Leaving such steps out altogether was not taken, since `srun -c 2` inside an `if` is ordinary.

**Cost.** A conditional step that does start more ranks than the job has tasks fails the job, with the remedy. An unused one with a large `-c` still makes the job ask for more cores.

**Test.** `test_sizes` in `tests/batch/test_reading.py`, and `test_cores_that_were_added_for_one_step_change_no_other` in `tests/end_to_end/test_script_sizes.py`.
