# A batch script saw the wrong job name

**Seen.** With `#SBATCH --job-name=tide`, `$SLURM_JOB_NAME` was `job.sh`. Scripts choose their case and their files by it. If the script was not executable, the name was that of its interpreter. Found by a model that read the code.

**Cause.** The name was listed among the directives that cannot change a result, while another part made the job's name a true variable.

**Fix.** The last `-J`, `--job-name` or `#PBS -N` names the job, and else the script's file does. `--name` overrides both. Refusing the directive would have turned nearly every real script away.

**Test.** `test_a_script_sees_the_name_that_a_queue_would_give_it`.
