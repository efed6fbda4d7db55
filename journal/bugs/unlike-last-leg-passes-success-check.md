# A last leg that was not recognised passed on an earlier leg's words

**How it showed.** In `srun ./model spinup.in; srun ./model main.in` the second leg failed with status 0, and the job completed on the first leg's text. So it did if the legs had no MPI, or ran side by side.

**Cause.** [The earlier fix](earlier-leg-passes-success-check.md) guessed from their commands which steps were legs of one model, so that a tool could follow the model. But `srun ./spinup; srun ./main` with a failed second
step looks in every way like `srun ./model; srun ./merge`. Any rule that lets the second script pass lets the first one pass too. Two attempts to sharpen the guess only moved its edge.

**Fix.** The guess is deleted. *Of several steps, the last must itself give the text* (`pilot/lead/last_steps.py`). If a tool follows the model, the job fails, keeps its files, and names that step.
The user says what only they know, with `--success-step nemo`, which needs no edit of the script. Or they run the tool without a launcher, or in `--after`.

- "Itself" means that the step printed the text, wherever its output went, or wrote it to a file of `--success-file` while no other step ran. If the step has an MPI program, only that program's words count.
  Counting all that comes after the last step's start would let `cat log.*` at the script's end repeat an earlier leg's text.
- The steps that had not ended when the last was launched are last steps too, and each must give the text. A write does not say which step made it, so they must print it.
- A job with one step or none is one program, and the check is as it was. Towline does not know what a script runs without a launcher.

| Rejected, by reasoning | Why |
|---|---|
| All runs of one executable are legs | `./leg1.sh` and `./leg2.sh`, or a copy of the model in each year's folder, would still pass. `gmx mdrun; gmx energy` would fail. |
| The last step that wrote to the log decides | A leg that stops at its namelist never opens the log. |
| A step without MPI is a tool | So is a leg whose wrapper gives up before `MPI_Init`. |
| Every step must give the text | Tools run before the model too, and scripts retry a failed leg with a shorter time step. |
| Refusing at submission a script with two launchers and no `--success-step` | `srun ./prepare; srun ./model` is ordinary, and passes. |

**The cost.** A sound job that ends with a tool's step, and has a success check that names no step, learns that only at its end. Batch scripts are new since the last release, so no job that passed then fails now.

**Tests.** `tests/pilot/test_last_steps.py` and `tests/pilot/test_success_after_mpi_init.py`. The scripts there that had a tool's step after the model now name the model.
