# spawn-with-many-arguments-aborts

Found by a model running the known bugs. A spawn with 1,100 arguments failed an assertion in MPICH.

**Cause.** A request to the launcher holds fewer than 1,000 words. Each command takes 8 and each info key 2, so many commands do it too.

**Fix.** The root counts them. If they are too many it makes a short request, which is refused, so that every rank gets the error.

**Test.** `tests/fabric/test_connections.py`.
