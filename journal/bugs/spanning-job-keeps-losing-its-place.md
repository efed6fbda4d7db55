# A job that had to span cancelled each request that was late

Found by a model testing the operator's tools. The missing node was requested at a, then at b, then at a again: 13 turns and no start.

**Cause.** The split is chosen afresh in each pass, and a request's age counts against its site. Earlier requests kept their place only for a job that
one site can hold.

**Fix.** A waiting job remembers for how many ranks it has asked at each batch site, and those requests stay queued until it starts.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_job_that_must_span_keeps_its_place_...`.
