# On current OpenPBS, all waiting pilots but the first were cancelled

Found by a model testing the connectors. There `qstat -F json` describes only the first job that is named, and exits 0.

**Cause.** A job that was neither described nor complained of was taken as absent, and an existing log as proof of an end.

**Fix.** Such a job is asked for alone. A pilot that is still not described counts as queued while `qselect` has its name, whatever its log
says.

**Test.** `test_pbs_pilots_that_qstat_leaves_out_...` in `tests/site/test_odd_answers.py`.
