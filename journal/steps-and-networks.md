# What a network costs a step

**A site's cost** is a delay for each exchange, times the job's measured exchanges a second. It is 70 µs over TCP, which the simulator already charged, and nothing over a provider
that the pilots have found. `exchange_us` overrides that. Only the difference between sites counts, so a deployment with one kind of network is planned as before.

| Option | Why not |
|---|---|
| One factor for each site | A job with one exchange a step and a job with 200 do not lose alike. |
| Compare a job's pace at two sites | Its phases and its neighbours' load would pass for the network, and cause moves. |

**Components.** A pair of ranks is light if it has under a fifth of the bytes of either rank's heaviest pair. What the other pairs connect is a component. A job that must span
is offered splits that keep each component whole, and its predicted wait for the link shrinks by the weight of the heaviest pair that crosses. It first runs in blocks, since
nothing is known, and moves when that pays. A slowdown that was measured with the other kind of split is not applied.

Bytes stand in for waits, which the ranks count only in all and not for each peer. A coupler that sends as many bytes as the halos do is therefore missed, and so are components
that only collectives tie together, which are wrongly taken to be apart until the slowdown is measured. Ranks of different sizes are left to the packing.

Both were tested on the scheduler alone. No real coupled model has been timed.
