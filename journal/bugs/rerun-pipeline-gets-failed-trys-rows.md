# A model and its analysis that a script submitted are rerun together, and the analysis silently gets the failed try's rows and files too

Found by a model testing chains with delivery, branches and reruns. It came with the fix that gives a job its side jobs' changes
(`side-jobs-lose-rows`).

**How it showed.** A model appended `NaN` and failed. After `rerun --failed`, its analysis read `good NaN`, and found the first try's files.

**Cause.** The analysis's rerun names the model's rerun, so the first try passed for a side job.

**Fix.** A side job is represented by its newest try, and is left out if the job follows any of its tries.

**Test.** `tests/end_to_end/test_chains_run_again.py`: `test_the_rerun_of_an_analysis_gets_nothing_of_the_models_first_try`.
