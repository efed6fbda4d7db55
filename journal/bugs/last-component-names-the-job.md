# A heterogeneous job had its last component's name, files and variables

Found by the tester of batch scripts. With `--export=ALL,CASE=warm` before `hetjob` and another `--export` after it, `CASE` was unset and the model ran its default case.

**Cause.** Only the sizes were kept by component. Every other option overwrote the one request.

**Fix.** The script has the first component's settings. A later one adds its dependencies and `--overcommit`, and a time or a signal to the steps if the first has none. The sizes in a call of `sbatch` went to the last component too, and now go to the first.

**Test.** `tests/end_to_end/test_script_sizes.py`.

**For users.** Check heterogeneous jobs that gave `--export` or `--chdir` in a later component, since the script ran with those.
