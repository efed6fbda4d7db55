# A fetch replaced a result by a link to itself

Found by a model testing the clients. With `setup/grid.nc -> ../grid.nc` and `--output .`, the only copy of `grid.nc` became a
link to its own path, with exit 0.

**Cause.** A link to an unchanged target became an absolute link, and nobody asked whether the same fetch wrote that target.

**Fix.** A link that would lie on its own target is left out, so the target stays. And the view is now computed until it is
stable: a target that the fetch itself replaces or adds to, or that lies in another member's folder, counts as changed, so the
job's version is brought. That also mends `initial -> ../restart` where the job makes a new `restart`.

**Tried.** Treating every target below the destination as changed is simpler, but would copy a whole linked archive for
`--output .`.

**Test.** `test_results_above_the_inputs_...` in `tests/client/test_fetching_again.py`.
