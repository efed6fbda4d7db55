# A template that a job only got from another looked changed, so `make` started afresh

Found by a model that tried to break the fix of [filled-template-keeps-old-time](filled-template-keeps-old-time.md), which brought it in.

**Cause.** A join lists another job's filled template among the filled files, so that a fetch spares the user's template. All of those got a new time.

**Fix.** The join also lists them as passed on, and they keep their times. A job that fills the template itself still gets a new file, even with the same
values, as it would from `sed`. The changelog says so.

**Test.** `test_a_filled_template_that_is_only_passed_on_...` in `tests/cli/test_needs.py`.
