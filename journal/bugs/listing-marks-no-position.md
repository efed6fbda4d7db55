# An event can come before the file that `ls` had shown

Open. After lost work, an event [waits](event-comes-before-what-its-user-saw.md) for the steps, the lines and the file sizes that its user could have seen. Within one
step, only the lost run time stands for a name in a listing, for bytes that were overwritten in place, and for a write below `TOWLINE_WRITABLE`. If the restart is
slower by more than 2 s up to that point, the event comes earlier, and nothing says so. The same holds for all output if the leader fails over between an agent's last
report of a lost incarnation and the commit that stores its position.

| Option | Why not |
|---|---|
| Wait for the listed names | A name with a time or a process id in it never comes again, and a poll misses a short-lived one. A stop file would wait ten times the lost time, and be refused. |
| Refuse the first event after lost work that anyone has listed | It turns away users who only looked, perhaps days before. |
| Have each listing take a checkpoint | Exact, but `ls` would cost as much as a checkpoint. |
| Count the names that the job has made, as lines are counted | Not built. It needs a counter that all nodes share and that checkpoints keep, and is the most promising. |

**Test.** `tests/known_issues/test_events.py`.
