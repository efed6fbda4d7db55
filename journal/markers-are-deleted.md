# The restart markers are deleted: a job without images is cut only between steps

**The problem.** `--checkpoint files` captured the directory of a *running* program whenever it closed a file that the user had named.
Ten known issues came from that: two lost records, four gave wrong answers, and four cost time or room. Four passes of fixes had grown it to
1,437 lines of Python and 70 of C, and each pass found new programs that defeated the last one's rule. [restart-sets.md](restart-sets.md) has every rule
and why it fell. The last version of the code is at `eda2cb8`, in `pilot/files/markers.py` and the seven modules that it names.

**The lesson.** Three facts decide whether such a capture is right, and none can be seen from outside the program:

| Fact | What stood in for it | How that failed |
|---|---|---|
| What its buffers still hold | Flushing C's stdio, in one process | Fortran, C++, Python and HDF5 have their own. Flushing those deadlocked threads or ran out of memory. |
| Whether all its files are of one step | Counts of closes and writes, and holding a rank to see who waits for it | A rank that is always a set ahead looks like one that writes its first state. |
| Where it will resume, and what it wipes out then | Samples of bytes, to tell a state from a series | A series whose records shift looks like a state. |

Each fix narrowed the error and added a special case. Whether the program has *ended* can be seen, and then all three questions are void.

| Option | Verdict |
|---|---|
| Require `--restart-files`, and keep every replaced version | Closes four of the ten at most. |
| Check a set by a trial restart | A model restarts from a torn set without complaint. |
| Flush by `fork` and `exit` | Wrote 0 bytes for Python and C++. |
| An `after` that exits 85 to ask for another segment, as in HTCondor | Exact in a prototype: four runs of ten segments met 21 faults. It is a second way to write a loop, beside a batch script's. |
| **Cut only when a step has ended** | Exact, and the user's own chain of legs does the rest. |

**How it is built.** The cut between steps is the ordinary cut, taken when the step's ranks have exited. Their images are only exit statuses, and a helper
that is still alive is imaged as in any job. So a node does not know the mode at all. A first sketch had a cut of the files alone, with a part of its own for helpers.
That needed a second restore path, and brought back the choice between dropping a helper and failing.

- *Who asks for the cut.* A standing order that the lead answers at the next boundary needs no new message, but a `hold` behind it would wait for two boundaries.
  Holding a capture until an order comes, as the markers did, makes cuts that are older than their order, for which the coordinator and the scheduler each had a branch.
  So the lead reports the boundary, and the coordinator asks as it does for `towline checkpoint`.
- *The next step waits until the cut is stored.* That idles the slots for one write to the site's store, and nothing has to be set aside on the node's disk. Overlapping them was not tried.
- *A step that was restored at its end is not cut again.* Otherwise each incarnation would store a cut, and a step that fits no pilot would never be given up.
- *The scheduler* treats the job as one that cannot be cut: it never asks it to leave, lends it no reserved slots, and wants a pilot with its whole `--time` left.
  The estimate is for all steps, so only `time / steps` is sure to be needed in one piece. The job fails at once if no pilot lives that long.

**The price.** A job with markers now runs on images, which were 7 to 25 times larger for the models that were tried. A program that no image can hold must be split into legs by its user.
The C keeps two unused request numbers and one unused field, since restored processes have the old layout.

**Tests.** `tests/pilot/test_scripts_at_random.py` is the property: random steps that never flush, under random losses, end as in a shell. `tests/end_to_end/test_legs.py` runs the recipe of
`docs/legs.md`. The tests of the markers' rules went with them. The recorded case `budget-overrun-without-bound` submits a job with a marker, to get one that is never cut, and no longer applies as written.
Without `--restart-marker` it does. Its point is also in `tests/scheduler/test_stalls.py`, `test_workers_end_within_the_budget_even_if_no_cut_comes`.
