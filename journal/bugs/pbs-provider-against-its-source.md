# The PBS provider did not know four answers that OpenPBS can give

Found by the tester of public reports, who read OpenPBS's source. **No real PBS has run any of this.** The tests use scripted answers.

| Mismatch | Now |
|---|---|
| Behind a routing queue, `qsub` says "Job rejected by all possible destinations" of a pilot that is too long, so none was ever shortened. | Such a pilot is halved, as for any other limit. If no length is accepted, the refusal stands. |
| `add-site` read only the routing queue, which has no nodes and often no limits. | It follows `route_destinations` on that server, and takes the limits and nodes of the destination that allows the longest jobs. |
| A server's `default_qsub_arguments = -V` can make `qstat`'s JSON for a pilot invalid, which failed every poll. | That pilot is read from plain `qstat -f`. |
| `qdel` can answer "Request invalid for state of job". | No change is needed. The job is then still in the queue, so it is right not to take it for gone. The agent logs the error, and cancels again when the next poll lists the pilot (`still_listed` in `site/pilots.py`). An operator's command that cancels pilots itself reports it, and can be run again. This was read, and not run. |

**Needs a real PBS.** The layout of long values in `qstat -f`, which is taken to be a new line and a tab. Destinations that are chosen by user or by size, since `add-site` looks only at their wall limits. Routes to another server, which it passes over.

**Tests.** `tests/site/test_pbs_centres.py` and `tests/site/test_wall_times.py`.

**For users.** If `add-site` described a PBS site through a routing queue, check its wall limit and its node size.
