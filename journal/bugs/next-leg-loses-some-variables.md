# A script exports `NCPUS`, `HOST`, `TMPDIR` or `LD_PRELOAD` and calls `sbatch`, and the new job silently lacks them

Found by a model testing batch scripts.

**Trigger.** `export NCPUS=4 HOST=levante TMPDIR=$PWD/work LD_PRELOAD=libm.so.6` in a Slurm script, and then `sbatch model.sh`, which runs `srun -n
${NCPUS:-1}`.

**Result.** It has none of them, runs 1 rank, and completes. What it writes to `$TMPDIR` goes to its scratch folder and is dropped.

**Cause.** A list of names was left out of every call, even if the script had changed them.

**Fix.** The list now has only the shell's own variables, and those that Towline pins. Towline's entries are taken out of the others, and a `TMPDIR`
in the caller's scratch folder counts as unset.

**Test.** `tests/end_to_end/test_same_job.py`, `test_a_moved_tmpdir_and_a_preloaded_library_are_passed_on_but_no_scratch_folder`.
