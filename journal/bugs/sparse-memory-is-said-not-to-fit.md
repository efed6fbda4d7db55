# A first cut of 1.6 MB was said to need 944 MB

**Fixed.** Found by a run on separate machines, where a cut of 10.3 GB was said to need 181, and the user was told to remove jobs.

**Cause.** Before a job's first cut, the coordinator took its resident memory for the cut's size. That guess raised the alarm, and could delete other jobs' older checkpoints and spare copies.

**Fix.** Until a cut of the job has been stored or has found no room, the guess only makes it wait for other cuts that are under way. It is then tried. Sampling pages would be a new mechanism, and another guess.

**What it costs.** A first cut that really does not fit now fails once before room is made for it. If that cut races a kill at a site that is nearly full, there may be no time for another.

**Test.** `tests/coordinator/test_first_cuts_room.py`.
