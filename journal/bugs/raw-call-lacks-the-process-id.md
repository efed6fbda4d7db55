# An inline system call does not know a rank's process id

Found by a model that tried to break the fix of [ranks-share-pid-and-temp-file](ranks-share-pid-and-temp-file.md).

**Open.** Ids are made up so that they last through moves and differ between nodes, and the library translates them. A call that does not pass it gives
the kernel an id that it does not know. That used to need a move, and now also holds beyond the first node. The fix stays, since the bug that it ended
gave wrong answers to ordinary scripts. [first-launch-breaks-process-ids](first-launch-breaks-process-ids.md) has the shapes that are mended. A pid
namespace would end it, but needs privileges.

**Test.** `tests/known_issues/test_programs.py`.
