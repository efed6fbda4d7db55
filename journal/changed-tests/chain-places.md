# Changed tests of chains' rows

For [recorded places](../chain-places.md):

- In `tests/coordinator/test_timeline.py` and `tests/web/test_members_behind.py`, made-up statuses now carry the place that the coordinator would give them, and say which jobs have submitted others.
- `test_an_array_goes_on_for_as_long_as_its_members_later_legs_do` counted a member as completed while its two plots ran. That is the rule that was replaced, so it now demands that the member counts as running, and is named `..._later_jobs_do`.
- `test_the_last_leg_of_a_rerun_does_not_add_the_first_legs_lines_again` demanded a refusal for a table that only the first try had changed. That was [the bug](../bugs/members-folder-keeps-failed-leg-after-rerun.md). It now demands the right lines with no option, and the refusal if the user has changed the table too.
- Two tests of converted records expect version 5 in the place of 4.
