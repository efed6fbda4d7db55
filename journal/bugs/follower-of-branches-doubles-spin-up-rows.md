# A job that follows an array of branches gets the spin-up's rows once for each member

Found by a model testing chains with delivery, branches and reruns. It came with the new merge of chains. At the release the analysis fails
and names the table..

**How it showed.** A spin-up appended a row and was branched twice. An analysis that followed both members read the row twice.

**Cause.** Each branch was credited with all that differed from the spin-up's inputs.

**Fix.** The gatherer reads the listing of the branch's checkpoint, and records in `Write.inherited` how much of an append the parent had
made. Only the first branch of a parent brings those bytes. Branches of two different branches
[needed more](follower-of-cousins-doubles-spin-up-rows.md).

**Other options.** Leaving out the common start of two members' lines would lose rows that both have really written.

**Cost.** A follower of a branch reads one more listing.

**Test.** `tests/end_to_end/test_chains_run_again.py`: `test_a_follower_of_branches_gets_their_parents_lines_once`.
