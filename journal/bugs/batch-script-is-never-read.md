# `bash job.slurm` passed the refusal of `module load`

Found by a model that ran real models and run scripts.

**Cause.** A named file was read only if it was executable, or called `*.sh` or `*.py`.

**Fix.** A file that follows a shell's name is a script. Reading every named file with `#!` would refuse a job that only copies its batch script.

**Test.** `tests/programs/test_scripts.py`, `test_a_file_that_is_given_to_a_shell_...`.
