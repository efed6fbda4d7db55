# A long array that followed another failed for "arguments and environments" that it did not have

Found by a model testing work under stress.

**How it showed.** A script submitted an array of 1,500 with `aftercorr` on another of 1,500. Both calls were accepted and the script
completed, but every member of the second array failed at once, for a size that was not its own.

**Cause.** The coordinator gives each member the ids of all the jobs that it follows. The call had checked its size without them.

**Fix.** The call counts those ids and is refused, with the remedy of one small job between the arrays. The coordinator's own check now
names the dependency too. That check still decides near the limit, and for an array that another script has submitted, and it still
stores the members that it fails. Keeping such a dependency as one range would lift the limit. That was not tried, since every waiting
member would still track each job by itself.

**Test.** `test_a_call_whose_members_would_depend_on_too_many_jobs_is_refused_with_a_remedy`, in `tests/end_to_end/test_followers.py`.
