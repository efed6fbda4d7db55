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
