# Store often, copy seldom

All figures are simulated, on `benchmarks/traces/ensemble.json`.

## The problem

A member's checkpoint is 115 GB. Copying one for each of 300 members takes the links about 20 minutes when they do nothing
else, while the sites' own storage takes them in 4 to 7. A pool burst hits nearly every gang there, since each has eight
workers, and the notice covers only a third of them. So what a burst costs is set by the age of the last usable cut. And
an ensemble ends with its unluckiest member, who can never make the time up.

## The decision

A cut may be stored at its own site and left there. It is copied, and counts, only when its turn on the link comes or when
the job has to restart from it. The promises allow this: only the write to the site's own store must beat the kill. Copying
every cut was not built. By the arithmetic above it cannot cut more often than every 20 to 40 minutes.

The price is that losing a *site's storage* together with a pilot costs the work since the last copy. With copies at 25%
of the links one member in one run lost 5,870 s that way, and the makespan was 33.8 h. They now get 35%.

## Steps, in order

One to three seeds each. Seeds differ by about 0.15 h, so small steps are not significant.

| Change | Makespan |
|---|---|
| Young's interval for each member alone | 33.9 h |
| Members that are behind are cut as if the next loss were theirs | 33.4 h |
| Cuts go to another site while the own site's storage is down | 32.3 h |
| At most 50%, 20%, 5% of a member's slack at risk in one loss | 32.4, 32.2, 32.1 h |
| The simulator charges a proxy's measured 0.6 GB/s instead of the node's 2.5 GB/s | 32.7 h |
| Periodic cuts leave 30% of the storage free, and large ones take their link only once stored | 32.55 h |

## Wrong guesses

- That Young's formula was the answer. It minimises the mean loss, and the makespan is a maximum.
- That slack could be spent. It was measured against the worst member, so one outlier made all others careless, and their
  own bad luck was still to come.
- That the cost of a move was its bytes over the configured bandwidth. A proxy stores at a quarter of that, which doubled
  the cost of a move and takes over half of Marlin's 45 s notice. The scheduler now learns the rate. Faster proxies are worth about 0.5 h.
- That a notice needs only an order of cuts. The first members saved restarted at once, and their restores took the
  bandwidth from the rest: three of ten were saved where the storage allowed five. Restores now wait.
- That an overdue copy could simply be forced. Members that start together fall due together, and a departure then found
  400 s of copies on its link. They wait in a line instead.

## Tried and dropped: trading places

Members that were behind swapped pilots with members that were ahead and at a safer site
(`alternatives/trading-places.patch`, against the commit "Stop trading places between members"). Over three seeds:

| | Makespan | 90th percentile end | Median end |
|---|---|---|---|
| With trades | 32.39 h | 32.01 h | 31.81 h |
| Without | 32.19 h | 31.96 h | 31.77 h |

Each trade costs the late member another move, and gathers all late members at one site, where one outage hits them all.

## From 32.7 h towards 32

Twelve seeds each, with a standard error of 0.02 to 0.05 h. Printing, every 200 s, why each stopped member was not running found more than any parameter did.

| Change | Makespan |
|---|---|
| Before | 32.7 h |
| Three fixes together: restarts go before relayed cuts, a move by choice no longer hides a wall limit, and requests are kept while pilots are missing | 32.3 h |
| A member that is behind and has to move anyway trades places | 32.25 h |
| Newly measured costs: restores at 1.3 GB/s a node, parked writes at 0.8, periodic ones at 0.4, and the copy beside the write | 32.22 h |
| One move by choice at a time from a site, not three | 32.13 h |

- While the pool's storage was down, its cuts were written to Marlin and relayed to Kestrel. That link was then never free, a restart's copy waits for a free
  link, and members stood still for the whole 40 minutes. They were the last to end in most seeds.
- A member that was told to move by choice waited for a free link, and was left out of the plan for wall limits meanwhile. Some were killed.
- This may be why trading places had seemed useless: the outage decided the makespan whatever came before. The trade is now made only when the late member has
  stopped anyway, so it pays no move. It matters more where sites differ more (random trace 10137: 1.10 to 1.05 of no migration).

No gain, or a loss: 25%, 45% or 55% of the links for periodic copies; 40% or 70% of the storage for periodic cuts (70% cost 0.2 h, as moves queue behind them);
longer intervals for members that are ahead (0.2 h worse again); turns of 6, 10 or 25 moves; a stricter payback for moves.

Faster checkpoints were expected to be worth 0.5 h. Proxies that write and restore at 1.5 GB/s gave 0.1, because at this scale the sites' storage and links
are the limit. What remains over 30 h: about 1.1 h in the queues at the start, which the draws allow to be no less than about 1.06; 0.2 h of outages in the trace;
0.4 h of moves and redone work for the average member; and 0.4 h from the average member to the unluckiest, mostly unwarned kills ten minutes after a cut.
