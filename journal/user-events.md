# Signals and `put`: each event is tied to a checkpoint

## The problem

A signal came from outside at a point of the program that no record held. After a restart it was repeated by a clock of the ranks' run time. Five bugs
came of that guess, and each fix added to the clock: [too early](bugs/replayed-signal-kills-restarted-job.md), [merged](bugs/replayed-signals-merge.md),
[too late](bugs/replayed-signal-waits-out-a-pause.md), [held back](bugs/signal-after-a-pause-is-held-back.md), and
[after the end](bugs/fast-restart-ends-before-its-signal.md), which no clock can mend. Files had no way in at all.

The only point of a program that Towline can name and return to is a checkpoint.

## Options

Only the last was built. The others lost on these arguments.

| Design | Pause | Why not |
|---|---|---|
| Deliver at once, and cut afterwards (the old one) | None | The effect is visible before it has a point. |
| Deliver at a cut's thaw, and hide live output until the cut counts | None | Writes below `TOWLINE_WRITABLE` cannot be hidden. |
| Cut, run on, deliver when the cut counts, and at once after a restore | None | The first delivery is later than the repeated one, so `run` shows "got it at step 45" and the output says step 40. The job can end during the copy. |
| Deliver to parked ranks, then cut, and stay parked | Write and copy | If the cut cannot count, the ranks already have the event, so they can neither go on nor do without it. |
| **Cut, stay parked until it counts, deliver, go on** | Write and copy | Chosen. Every history has the event at the same instruction. If the cut cannot count, the ranks go on without it. |

The price is the pause. For terabytes of memory it is minutes, so a job that is signalled every minute would do little else. Stop files and signals are rare.

In the lab, with two sites on one loaded machine and a 400 MB/s link, one run each. The times are those of the whole call:

| Put | Took |
|---|---|
| One byte, into four shells on two nodes | 0.23 to 0.31 s |
| One byte, into four ranks of 100 MB of random memory | 2.0 s, and 0.35 s the second time |
| 400 MB | 2.8 s, nearly all of it the upload, during which the ranks run |
| 9,990 small files | 2.1 s |
| One file, into 300 waiting members | 0.8 s |

## Choices inside it

- **No counter in the checkpoint.** An event is tied only while no rank has run on from the checkpoint. So the restore of checkpoint N gets just the events
  that are tied to N. Every order that can end a parked cut carries them, since an order of their own could be lost or overtaken.
- **No process may start while a parked cut stands.** Otherwise `after` could begin between the cut and the delivery.
- **Each node lays the files into its own replica,** with the content left in the store, as for inputs. Writing them on the first node would have kept the ranks
  parked for a copy of the whole file, and stored it twice.
- **Whether a file can be placed depends only on the checkpoint,** which now lists the open and mapped files. So the lead decides alike after a restart, and the
  client can answer for a held job. An open file is refused: a rename leaves the program with the old bytes in silence, and an overwrite gives it a mixture.
- **A destroyed checkpoint fails the job.** An older one may lack the handler, or precede an `rm -f STOP`.
- **A checkpoint that was set aside as missing is given up** once an event is tied to an earlier one. If its disk came back, it would lack the event.
- **A rerun from a checkpoint drops a signal that is tied to it,** since that may be what ended the job. It keeps files, which were promised.
- **Earlier releases' signals.** Their checkpoints count the signals that they hold. The lead reports that count, and the rest become ordinary waiting events.

## What is still timed, and why

My first version had no clock, and the property test on real processes broke it twice. Both times the event had no checkpoint yet when work was lost, so it
came at an earlier point than its user had seen: [a put](bugs/second-put-overtakes-a-repeated-one.md), and [a signal](bugs/mpichs-handler-swallows-a-signal.md).
That point was in no checkpoint. Such an event then waited until the ranks had run for as long as the lost work took, up to 5 minutes, which
[gave wrong answers too](bugs/event-comes-before-what-its-user-saw.md). It now waits for the steps and the output that its user could have seen, and a signal also
until the ranks take it. Signals that queue keep their users' spacing, or a program that polls a flag would merge them.

These waits choose the point of an event that has had no effect yet. None decides where one is repeated.

## Beyond a fix

- If the restart is much faster than the lost run, the job may end before such an event. Nobody has seen its effect, and `put`, `run` and `history` say that it
  never came.
- A file that is merely made: see [late-forcing-file-reads-as-absent](bugs/late-forcing-file-reads-as-absent.md).

## Tests

| Test | Checks |
|---|---|
| `end_to_end/test_events_at_random.py` | Real ranks, with a kill, a notice or a crash at a random moment around each event. The lines that were ever shown are exactly those of the output. |
| `coordinator/test_user_events.py`, `python -m tests.simulation --events 4` | Every incarnation has the same events at the same steps, and the files stay at two sites. 500 seeds passed, with 8,579 faults and 3,427 events. |
| `promises/coupled_rules.py` | A repeated signal comes within one step of where it first did. |
| `end_to_end/test_put.py`, `coordinator/test_signals.py`, `upgrade/test_signalled_jobs.py` | Each rule of the manual. |

The simulation found two bugs. A failover between a put's copy and the end of its upload kept the files for a day. And a node that could not read the files made
the lead report a second, misleading fault.
