# A job beside the next leg waited for ever to deliver

Fixed, and never released.

**What happened.** Each leg of a chain with `--deliver` appended to `hist.all`, and submitted a job that plots as well as the next leg. Both inherit the files and the option. If the next leg delivered first, the other job found
a newer `hist.all` in the way of its own unchanged one. It stayed `paused`, so `run` never ended, and its reason told the user to move the newer file away.

**Fix.** A file counts as delivered if the job got it from another and left it alone, a third job has claimed that very version in `earlier-jobs`, and each of its pieces can still be read there. Nothing is written.

Two smaller faults came to light with it. `run` named the files in `.towline-delivery` as inputs that came too late, and a later submission from that directory took them along. Both now pass over that folder.
