# A second user's first submission failed running jobs that used a delivery root

**Found by** a model testing the operator's tools.

**How it showed.** `deliver_roots` named `~/project`. One running job read there, and one wrote there under `TOWLINE_WRITABLE`. Both failed
when they were fenced.

**Cause.** Roots were hidden from a job that predates the fence too, and of two rules for one path the hiding one held.

**Fix.** Such a job still reads the shared roots in the account's home and in `/tmp`. What it names in `TOWLINE_WRITABLE` wins over a shared
root, and over an entry of `hidden`.

**What stays.** A root elsewhere is hidden from it, as the manual says, unless `readable` lists that root. Other users' own folders are
always hidden. A job with `TOWLINE_WRITABLE=/dev/shm` still gets a new `/dev/shm`, and fails if it then uses a file of the old one.

**Test.** `test_a_job_from_before_the_fence_keeps_the_shared_roots_that_it_may_count_on` in `tests/fence/test_plan.py`.
