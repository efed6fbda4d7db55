# A stuck copy kept every other job's copies off its link

**Fixed.** A model testing storms found it. While a stopped member's copy waited for a dead host, another job with `--max-uncopied 24s` counted no checkpoint, and `sites` blamed the idle link.

**Cause.** The scheduler heard of a stuck copy only for a live job, so its bytes stayed on the link's books.

**Fix.** The event `CopyStuck` takes a copy off the links after a quarter of a lease, and puts it back when data arrives. The stores go on trying it. `CopyFailed` could not be reused, since it calls the copy off.

The script that showed it loses the host after the member's stop, which now comes only once the cut counts. So it passes without testing anything.

**Test.** `tests/scheduler/test_stuck_cuts.py`, `test_the_sites_other_jobs_go_on_being_copied_and_nobody_blames_the_link`.
