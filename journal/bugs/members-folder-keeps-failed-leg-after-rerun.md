# After a leg's rerun, a member's folder kept the failed try

**Fixed.** A model testing the clients found it. The second fetch put the finished member in `job-2` and left the broken year in `2`. For a single chain, the first try's files became `NAME.yours`.

**Cause.** Four places each had their own set of the jobs that a job's files come after. None had the earlier tries of earlier legs together with what those had submitted.

**Fix.** `forerunners_of` gives that set to the fetch, to the check of late inputs and to the rivals. The coordinator finds what a try has submitted by its calls, since a listing of all later jobs would be paid for each leg of each member. The choice of a folder comes before any tree is read, so it asks `Chains.earlier_tries`. So does a fetch while the rerun has no files yet, which writes the leg before it over the discarded try.

**Test.** `test_a_folder_passes_from_a_legs_first_try_and_what_that_submitted_to_its_rerun` in `tests/end_to_end/test_whole_chains.py`, and `test_users_verbs.py` beside it.
