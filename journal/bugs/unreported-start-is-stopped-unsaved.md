# A job whose start had not been reported was stopped with no cut

A lead that a model followed up in the simulation. The coordinator died just after a launch, and the pilot got notice meanwhile. The job then ran from the
start, in six seeds of six, though the notice left a minute. Ranks that neither talk nor write run through the whole outage, so they can lose that much.

**Cause.** The scheduler stops a starting job at once when it has to leave. An agent's hello tells of pilots before it tells of starts.

**Fix.** If one of the job's sites has been out of touch since its launch, the job leaves as a running one does: it is cut once its start is heard of.

**Not chosen.** Reading the hello's reports first. A restarted agent learns both from the proxies later, and a drain needs no hello.

**Test.** `tests/coordinator/test_unreported_start.py`.
