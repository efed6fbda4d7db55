# An event could come before the file that `ls` had shown

After lost work, an event [waited](event-comes-before-what-its-user-saw.md) for the steps, the lines and the file sizes that its user could have seen. Within one
step, only the lost run time stood for a name in a listing, for a name that was missing from one, and for a file that was rewritten at the same size. If the restart
was slower by more than 2 s up to that point, the event came earlier, and nothing said so.

**Fix.** Each `ls` and `cat` leaves *sights* in the position: a path with its change time and size, or a path that the job had removed. The newest 128 are kept.
A restarted job has passed a sight when the file is at least as long and at least as new, so an older version from the checkpoint does not pass for it. A file that
was seen and later missed must come and go. A file of up to 64 KiB that the step keeps rewriting must have the same bytes again. Each checkpoint lists the sights
that it is past, which replaces the poll that forgot a file once the job had removed it.

A name or a rewritten file with a time in it never comes again. If it was shown, and made in the lost work, the first event after that is refused with the remedy,
as for lines that do not come again. That takes a look, a loss and such a name all between two checkpoints.

| Option | Why not |
|---|---|
| Wait for all listed names, by a poll | A poll misses a short-lived name, and a name from days ago may be gone. The model now remembers the last 4,096 removed names. |
| Refuse the first event after lost work that anyone has listed | It turns away users who only looked. |
| Have each listing take a checkpoint | Exact, but `ls` would cost as much as a checkpoint. |
| Count the names that the job has made, as lines are counted | It looked the most promising. But files that live briefly never reach the model, so the count depends on speed, and a loop that makes temporary files while it waits reaches it early. |
| Count the entries of the directory, or names with their digits masked | A temporary file stands in for the awaited one, and a model that keeps its last two restarts reaches the count at once. |

Times in a listing, and writes below `TOWLINE_WRITABLE`, are what a user sees by the clock or outside Towline. The lost run time stands for those.

**Tests.** `test_a_file_waits_for_what_a_look_has_shown` and the next one, in `tests/end_to_end/test_events_after_lost_work.py`.
