# A file that a waiting job took through a link was dropped

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** A waiting job took `restart.nc`, a link to a delivered file. It failed once the user had archived that file.

**Cause.** The waiting jobs' patterns were matched against the delivered path alone.

**Fix.** A round notes each path that leads to a file through symbolic links, linked folders or hard links, and the patterns are matched against all
of them.

**Test.** `test_what_a_waiting_job_takes_through_links_stays_in_the_stores` in `tests/end_to_end/test_delivery.py`.
