# Deleting a killed fetch's drafts lost the job's lines

Found by a model testing the clients. The next fetch took the lines for written.

**Cause.** A missing draft was taken to mean that it had been renamed to the file.

**Fix.** An unfinished append stays pending in the ledger. The next fetch of that job brings the lines again and looks for them
in the file. Another job's append closes the range in which they can lie, so its equal lines are not mistaken for them.

**Test.** `test_a_kill_at_any_call_and_removing_its_drafts_...` in `tests/client/test_appending.py`.
