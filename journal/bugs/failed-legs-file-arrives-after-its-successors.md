# A failed leg's delivery that had to wait arrives after the next leg's newer version, and an archiver overwrites the newer one with it

Found by a model testing the system.

**How it showed.** A failed leg's `history.nc` found a file in its way. Once that was removed, the next leg delivered its version, and an
archiver moved it away. The failed leg's version then arrived, and the archiver put it over the newer one.

**Cause.** A failed job's delivery is tried again after its followers have started, and any free name was written.

**Fix.** Such a round looks the name up in the lists of the user's later jobs, before it writes a draft and again before it names it. If one
has delivered that very version, the file counts as delivered. If it has delivered another, the file stays in the stores, and the job's
reason says so. Members of one array are not later than each other, unless they run in turn.

**Other options.** Letting followers wait for a failed job's delivery would stop a chain for as long as a destination is full. A note by
size and time, as for a take-over, would also have held back a new experiment's equal input. Neither was built.

**Cost.** Each retry of an ended job's delivery reads the other jobs' lists for the files that are still due.

**Test.** `tests/store/test_delivery_seals.py`: `test_a_late_delivery_brings_nothing_that_a_later_job_has_delivered`.
`tests/coordinator/test_deliveries.py`: `test_a_delivery_gives_way_to_later_jobs_once_they_may_have_started`.

**For users.** If a failed leg's delivery was held up and you move delivered files away, check that your archive has the later leg's versions.
