# A signal during the `before` step reached nobody, in silence

Found by a model testing the core from outside. `run` said nothing, and the story said that it went to the ranks.

**Cause.** The coordinator did not know the phase, and the node counted a signal that it had no rank for.

**Fix.** The lead reports each phase, and a job outside `ranks` takes no signal, so `run` says so. One that slips through is named in the story.
Holding it until the ranks start would kill them before they have a handler.

**Test.** `tests/coordinator/test_signals.py`, `test_a_job_in_its_before_step_takes_no_signal`.
