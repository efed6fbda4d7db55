# `hold` reported the loss of work that had been stored

Found by a model testing at scale, with a checker of the clients' record. A job was given up as out of reach after it had exited. `hold`
exited 1, and the job then completed with nothing done again.

**Cause.** `Saves.pursue` booked the loss as soon as the incarnation was gone, though its reports are taken until the run is closed.

**Fix.** It waits while the lead's site is unheard, and the job's reason says so and names `release`. An agent's greeting carries its
reports, so the answer comes at once when the site is back. A new placement still settles it, since no older report counts after that.
Waiting for the run to close would have added `patience_s` to every true report of a loss.

**Test.** `test_work_at_a_site_that_is_out_of_reach_is_called_lost_only_once_that_is_known` in `tests/coordinator/test_controls.py`. Its
first draft had one compute site, where the job is never given up. Its second cut the job's two sites from each other, so it could not exit.
