# A pilot can start beyond `node_limit`

Found by a model that compared the manual's pages: `deployment.md` calls the setting the most nodes to hold at once, and `scheduling.md` lets requests
add up to more.

**Open.** A successor has to be queued while its predecessor runs, or every job sits out a queue wait at each wall limit. Towline cannot ask a queue
whether it will hold the successor back, and learns that only when one starts. That pilot is released within seconds, and for a day the site is asked
only for what fits. No data or result is at stake.

**Not chosen.** `overlap_nodes = 0` as the default keeps the limit exactly, but `test_a_site_is_kept_to_the_overlap_that_its_user_allows` allows it 40 hours
for what takes under 23 with an overlap, and every centre that does enforce the limit would pay that for nothing.

Making a successor depend on its predecessor (`--dependency=afterany`) keeps the limit too, but Slurm by default gives a job no age while it waits for
another, so it is no better than asking late. Reading the centre's limits would have to cover accounts, QOSs and partitions, and only Slurm could tell.

**Test.** `tests/known_issues/test_scheduling.py`.
