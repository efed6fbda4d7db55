# `checkpoint` reported a loss after the nodes had saved all the work

**Found by** a model testing the core. The command waited through an outage in which the pilot was preempted, and exited 1, though no step was done twice.

**Cause.** The cut's report could come before the news of the pilot's end. The coordinator then told the ranks to go on, and so could no longer know
that the cut held all their work.

**Fix.** Such a job is now stopped with its cut if a pilot is under notice or past its wall limit. The report itself tells of the notice, since it may
come through a store, ahead of the agent's news. Only leaving the ranks parked would not do, as the scheduler would order one more cut of them.

**Left.** If the pilot dies with no notice before its wall limit, and the report comes first, the ranks are still told to go on. The command then errs
on the side of reporting a loss.

**Tests.** `test_their_cut_serves_a_user_who_asks_before_the_pilots_end_is_heard_of` in `tests/coordinator/test_unasked_cuts.py`.
