# A repeated analysis ignored its repeated member

An analysis had run without a failed member. `rerun` of both started the new analysis at once, with the old files, while its record named no new member.

**Cause.** A rerun keeps the inputs that its job has been given. Before `--needs-at-least`, a job with `--input-from` that had them lacked nobody's.

**Fix.** That command is refused, and says to submit the analysis again.

**Test.** `tests/cli/test_needs.py`, `test_an_analysis_is_not_run_again_beside_a_member_that_it_would_ignore`.
