# A stray start of the old release rewrote the new records

Found by a model testing the operator's tools. The old store refused its index, but meanwhile the old coordinator had led, and dropped holds
and other fields that it did not know.

**Cause.** The records had gained fields that carry promises, and their version was still 1.

**Fix.** It is 2, and 1 is read. Loaded records are marked 2 at the first commit, since they would otherwise keep their old number.

**Test.** `test_records_say_from_their_first_commit_...` in `tests/coordinator/test_whose_records.py`.
