# Files of `--writes` silently went below `outside/`

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** After `fetch 1 results`, the archive lacked the new year and kept the old restart file. No message named `results/outside/`.

**Cause.** A file of `--writes` passed for a link's target, which only a fetch to the submitted directory writes.

**Fix.** Such files are a place of their own, wherever the job is fetched to. A note names what goes below `outside/`, and a job of the stand-ins then reads `FAILED`. See [Every place moves forwards](../every-place-moves-forwards.md).

**Test.** `tests/end_to_end/test_forwards.py`.
