# `--input-from` took the first legs of members

**Fixed.** A model testing the clients found it. An analysis got year 1 of 3 from each member, and completed.

**Cause.** A name is bound to a job at the submission, and nothing asked whether that job had gone on.

**Fix.** For a member of an array, the job waits for the chain and takes its last leg's files. It fails if a leg did not complete, unless `--needs-at-least` lets it do without that member. Any other job still gives its own files, since naming one leg is the only way to get that leg's.

**Test.** `test_an_analysis_gets_each_members_last_leg_or_fails_with_it` in `tests/end_to_end/test_whole_chains.py`.

**Options that lost.** Failing the job has no remedy that works, since later legs have no member number for `{from}`. Renaming the jobs in the stored spec would make a repeat under the same key look like other work.
