# Half the copy of one job's cut filled a store for everybody

Found by a model that checked a record of requests against the promises. A cut of 120 MB was copied into a quota of 100 MB, and the part stayed. No other job's output counted,
and submissions were refused.

**Cause.** Only an output's copy was measured first, or withdrawn. A job's newest cut was kept at every site that had any of it.

**Fix.** A full site with nothing else to free is *crowded* for `10 × patience_s`, and each cut that it refuses renews that time. It then keeps no part of another site's cut unless a copy
is under way, gets no copy while a cut is being written, and begins one only if what it lacks fits. While a source has a server down or a replaced disk, the part is kept.

| Option, judged by reading | Why not |
|---|---|
| Measure every cut's copy | A copy that runs beside the write cannot be measured, and all moves would lose it. |
| End the state as soon as there is room | The next try would fill the store again. |

**Cost.** The store still fills once, for a few probes. A move to a crowded site is copied only after it is written.

**Test.** `test_half_the_copy_of_a_cut_...` in `tests/cli/test_small_store.py`.

**A cost that a tester found.** While the site counts as crowded, the nodes begin a copy to a third site, and the coordinator still makes its own to the crowded one.
