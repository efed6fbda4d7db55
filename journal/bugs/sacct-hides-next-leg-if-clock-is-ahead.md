# `sacct` left out a job that another had submitted, if the coordinator's clock was ahead

Found by a model testing the core under load. `sacct --name` listed only the completed leg and not the failed one, so the chain seemed sound.

**Cause.** An adopted job's time of submission was by the coordinator's clock, and `sacct` compared it with the user's present.

**Fix.** The time is put on the user's clock, by the difference that was recorded when its caller was submitted. A clock may step after that, so an end time that is not in the past, as the default, leaves nothing out.

**Test.** `tests/client/test_adopting.py`.

**Cost.** None.
