# A batch script's last lines were missing from the job's output, if the job ended before the script did

Found on a loaded machine, where two tests of `tests/end_to_end/test_script_sizes.py` failed by chance. A step had printed a line, the next launcher was refused, and `run` showed nothing. The script's own output file was whole.

**Cause.** A script's first process copies that file to the job's output every 25 ms. At the job's end the node waited for such a copier only among the leftovers, where it is once the script has exited.

**Fix.** `RankProcesses.let_catch_up` also waits for a running script's copier, until that has passed on what the files held at that moment. Waiting until it is idle was rejected, since a cancelled script that prints all the time would run on for 10 s.

**Cost.** Such an end waits for one more look of the copier's, and for 10 s at most.

**Test.** `test_what_a_script_printed_before_a_refusal_gets_to_the_jobs_output` in `tests/pilot/test_step_ends.py`.
