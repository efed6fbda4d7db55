# A user's job for one site kept their others from any reservation

Found by a model testing the scheduler under stress. 83 later jobs overtook a job for another site.

**Cause.** Only the first job of a user's queue could reserve or make room, whatever its sites.

**Fix.** The first to wait for each site can. The limit of three reservations counts only those for the same sites, and a job that no open site can
hold takes none.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_users_job_for_one_site_...`.
