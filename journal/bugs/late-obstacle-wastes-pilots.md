# late-obstacle-wastes-pilots

Found by a model running the known bugs. An obstacle in the `before` step used up pilot after pilot.

**Cause.** Steps were not on trial, and the minute that an obstacle gets was longer than a short pilot.

**Fix.** A step fails once an obstacle has stayed for most of the longest pilot that the job can get. The minute is cut to the same length.

Putting steps on trial like the program would fail every download of over a minute, which runs rightly today.

**Test.** `tests/image/test_resources.py`.
