# A look at an old leg put its restart file back into scratch

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** `fetch --no-chain 1 ../look` replaced year 3's restart file in a folder of `--writes`, and the next run repeated two years.

**Cause.** Only the submitted directory was asked whether a job is old.

**Fix.** Each path of `--writes` is asked too, and an old version goes below `outside/`. See [Every place moves forwards](../every-place-moves-forwards.md).

**Test.** `tests/end_to_end/test_forwards.py`.
