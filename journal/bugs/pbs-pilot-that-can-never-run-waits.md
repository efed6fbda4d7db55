# A pilot that PBS marked "Can Never Run" waited for ever

It was a known bug, which a model reproduced. It held the site's one place in the queue.

**Cause.** The comment was shown and never read.

**Fix.** Such a pilot is refused, with PBS's words. So is one that PBS holds after too many failed starts.

**Test.** `test_pbs_pilots_that_qstat_leaves_out_...` in `tests/site/test_odd_answers.py`.
