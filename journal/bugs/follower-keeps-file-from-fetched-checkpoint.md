# A follower finds a file that the job before it removed, if a checkpoint with that file was fetched

Found by a model testing the system.

**How it showed.** A checkpoint with `hist.part` is fetched to the input directory. The job then renames the file to `hist.1`. Its follower
finds both.

**Cause.** A job's change is the difference between its inputs and its result, so a file that came and went is in no history. It passed for
the user's.

**Fix.** The receipts list what the fetch of a checkpoint has written. A dependent submission records those paths that are still untouched
in `Tree.from_checkpoints`. If the giver has had that job and no history covers the path, the giver's entry, or its absence, is taken.

**Other options.** Listing the paths in the job's spec would have exceeded its size limit. Removing every unknown file dated within the
job's life would have removed the user's too.

**Cost.** The receipts hold one entry for each such path until the output has been fetched.

**Test.** `tests/client/test_marks.py`: `test_a_follower_lacks_what_only_a_fetched_checkpoint_had`.

**For users.** If you fetched a running job to its own directory, a job that followed it may have read files that it later removed or renamed.
