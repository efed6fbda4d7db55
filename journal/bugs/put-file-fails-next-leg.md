# The user puts a file to a leg as the manual shows, and `wait` exits 1 because the next leg does not find it

Found by a model that tried to break the fixes. It came with [the verdict on stale versions](../stale-versions.md).

**How it showed.** After `touch DUMP; towline put 1 DUMP`, leg 1 used the file up. Leg 2 looked for it, and `wait` exited 1.

**Cause.** Only the job that got the file recorded that it was put.

**Fix.** A file does not count as missed if an earlier job of the chain got it by a `put` that came after its last change.

**Test.** `tests/end_to_end/test_no_rivals.py`: `test_a_follower_does_not_miss_the_users_copy_of_a_file_that_was_put_and_used_up`.
