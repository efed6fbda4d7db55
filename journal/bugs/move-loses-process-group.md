# move-loses-process-group

Found by a model testing the core's checkpoints. After a move, `timeout` no longer ended an orphan of its group.

**Cause.** The restore skipped a group or session whose leader had not been forked yet, or had ended.

**Fix.** `pilot/image/tree.py` forks each process inside its session, with a stand-in for a leader that has ended, and sets the groups in a second pass. It then compares each process's parent, group and session with the image, and refuses on a difference.

The random families broke the first version twice. A leader must be born in the session of the children that it had before `setsid`. And an orphan that leads a session cannot be forked from a sibling in that session.

**Test.** `tests/image/test_families.py`: random families give the same image after a restore.
