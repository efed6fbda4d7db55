# A parallel HDF5 history kept every set from counting

Found by a model that tried to break the fixes. With a record for step 0, no checkpoint counted and the job failed after a minute. `7f5d46f` ran it.

**Cause.** The fix of [mixed-set-in-shared-file](mixed-set-in-shared-file.md) took a header that is written once more than another for a rank's part.

**Fix.** A shared file of which new parts have been written since the last look, or at two looks, is a history, unless `--restart-files` names it. In any
file, places with short writes that have led at every look are headers. The first set may still be passed over.

**Wrong guess.** Growth was first measured by the number of places at which writes begin. Where ranks' writes are joined, that rises by chance.

**Test.** `tests/files/test_restart_sets.py`, `test_the_headers_of_a_shared_history_or_state_are_not_ahead`.
