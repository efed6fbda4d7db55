# A cancel dropped the work of ranks whose start had not been reported

Found by a model following up other testers' leads. A gateway hung just after the launch. The job ended at once, without the 20 steps that it had
done.

**Cause.** No `Started` report was taken as proof that no rank had run.

**Fix.** A starting job is sent `Halt` too. A lead that has begun nothing says so at once and never begins; any other stores the files. `checkpoint`
and `hold` wait for the start and take a cut. A hold of a starting job with restart files still stops it at once, since its first set may be hours
off.

**Test.** `tests/coordinator/test_halts.py`, `..._whose_start_has_not_been_reported`.
