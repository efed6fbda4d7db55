# A log below `TOWLINE_WRITABLE` lacked what the job had added on another node

A lead from a model that read the fixes. It repeats if a job comes back to a node that still has its log from an earlier stay.

**Cause.** Any file of that name did for one that is only appended to, since other jobs may share it.

**Fix.** If the saved content begins with all of that file, and nobody has it open, the rest is added. Any other file stays as it is, with its changes where they were made.

**Test.** `tests/image/test_resources.py`, `test_a_log_that_an_earlier_stay_has_left_on_the_node_is_brought_up_to_date`.
