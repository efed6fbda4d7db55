# After a side job was fetched, a later leg set earlier legs' files aside

**Fixed.** The random chains of `tests/end_to_end/test_users_verbs.py` found it, in 3 of their first 20 seeds. `fetch` of a leg was refused with the advice to fetch its plot. After that, the next leg renamed files to `NAME.yours`, or left an outdated one alone as "newer".

**Cause.** The record named the job that was fetched for every file, also for those that it had only passed on. The next leg had not had that job, so they counted as the user's.

**Fix.** The record also names the earlier job that made such a version, from the inputs' history. Any job that has had that one may replace it.

The refusal now names a leg before a side job. Following its advice to an early leg's archiving job had taken the directory backwards. If that leg would be refused in its turn, it names the job that has gone on from there.

**Test.** `test_a_leg_replaces_what_an_earlier_one_has_made_whichever_job_brought_it` in `tests/end_to_end/test_whole_chains.py`.

**An option that lost.** Letting a leg replace the files of any job of its chain would drop a side job's own version without a word.
