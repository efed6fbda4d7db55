# `rerun --failed` denied a failure that `wait` had reported

**Fixed.** A model testing the clients found it. A member's second leg failed, and `rerun --failed` of the members said "none of those jobs has failed". `cancel` of a completed first leg said nothing of the chain that went on.

**Cause.** Both look only at the named jobs.

**Fix.** They still act only on those, since a `cancel` that took a whole chain would end work that it has always spared. [Each names](cancel-of-members-leaves-their-legs-running.md) the chain's jobs that it leaves, in a command that can be pasted.

**Test.** `test_a_later_failure_is_named_by_each_command_and_counts_after_its_removal` in `tests/end_to_end/test_whole_chains.py`.
