# A put or a signal came at an earlier point than its user had seen

Found before any release, by reading the rule that ended the wait for lost work, and then on real daemons. A script printed its `params` and waited. Its user saw
"old", the pilot was killed, and the user put new `params` and a stop file. The job completed with "new" twice, and every command exited 0. With `--batch`, a
repeated step read the settings that were meant for the next, and a signal for the second step went to the first.

**Cause.** An event that had no checkpoint yet waited for the lost time, but:

- a slower restart had not come as far by then;
- the wait was cut to 5 minutes;
- files did not wait at all if the job had a checkpoint with no event, or had `--checkpoint files`, and signals did not after 5 minutes of saved work;
- only the leader knew of the wait, so a failover ended it;
- a held job took files at once, wherever it stood.

**Fix.** Under `mpiexec` an event comes at some time after all that its user has seen, and nothing else is promised. So that is what is kept. The lead reports a
position before it begins a step and before it shows output: the steps begun, the lines of each stream, and the sizes of the files that `cat` has read. The job's
record keeps the position of lost work, and the next lead says when it is there again. Time remains only as a further wait, counted from the start of the last step.

A program need not print the same twice. After ten times the lost time plus `patience_s` the event is refused, so the clock chooses only between waiting and saying so.

| Option | Why not |
|---|---|
| Refuse every event after lost work | A job that runs for days has always lost some. Ending that state needs a position all the same. |
| The lost time alone, with no cap | A slower restart still decides in silence. |
| The lost time, counted from the restart, beside the position | Built first. A slow first step used the time up, so the file came in the first milliseconds of the second, before it had read the old one. |
| Bytes of output | A printed time of 9.8 s in place of 10.2 s would leave the job one byte short for ever. |
| The sender names what it has seen | `put` and `logs -f` are different processes. |
| Commit each position | Ten commits a second for each job that is followed. The agent keeps the newest report, and it is stored when the ranks are stopped. |
| Names that `ls` has shown | A listing has temporary files, which a poll would miss. Ordinary puts would be refused. |

**Cost.** `run` and `logs -f` get new lines at most ten times a second, and less often with hundreds of printing ranks. After lost work, `put` returns only once the
job has run again. A job that was nearly at its end may end first, which `put` says.

**A bug in the fix.** A job that caught up while it was being ended hung the leader. The state machine ignored the event, and the duty made the job due again
all the same. Random puts, holds and limits under kills in a lab showed it; the simulation's seeds had not.

Listings were added later: [listing-marks-no-position](listing-marks-no-position.md).

**Tests.** `tests/end_to_end/test_events_after_lost_work.py`, and `test_neither_a_failover_nor_a_long_run_cuts_that_wait_short` in `tests/coordinator/test_signals.py`.
