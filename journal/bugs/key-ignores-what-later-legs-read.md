# A repeat under a key is accepted although a file that a later job of the chain read has changed, and gives the stale result

Found by a model testing the clients. On one machine, `setup.slurm` calls `sbatch model.slurm`, which reads forcing outside the directory. The user mends the forcing, and repeats `towline run --key gyre --output DIR setup.slurm`.

**How it showed.** `run` exits 0, and writes the result of the old forcing.

**Cause,** as the code then stood. `require_same_files` in `client/repeats.py` compares the looks of the key's own jobs, and not those of the jobs that these have submitted.

**Fix.** The jobs of a keyed chain all record their looks, and a repeat compares those of each that has run or still may.

**Test.** `test_what_a_later_leg_has_read_is_compared_too` in `tests/cli/test_keys.py`.

**Cost.** The repeat of a script lists the user's later jobs. Legs of an earlier release have no record, so their key may be refused.

**For users.** If you repeated a chain under a `--key` after changing a file outside its directory that only a later job read, you got the old result.
