# What a network costs a step

**A site's cost** is a delay for each exchange, times the job's measured exchanges a second. It is 70 µs over TCP, which the simulator already charged, and nothing over a provider
that the pilots have found. `exchange_us` overrides that. Only the difference between sites counts, so a deployment with one kind of network is planned as before.

| Option | Why not |
|---|---|
| One factor for each site | A job with one exchange a step and a job with 200 do not lose alike. |
| Compare a job's pace at two sites | Its phases and its neighbours' load would pass for the network, and cause moves. |

**Components.** A pair of ranks is light if it has under a fifth of the weight of either rank's heaviest pair. What the other pairs connect is a component. A job that must span
is offered splits that keep each component whole, and its predicted wait for the link shrinks by the weight of the heaviest pair that crosses. It first runs in blocks, since
nothing is known, and moves when that pays. A slowdown that was measured with the other kind of split is not applied.

**A pair's weight** was at first its bytes. With real processes (`benchmarks/coupled.py`), a coupler that sends as many bytes as a halo then hid the components, and the job stayed at 6.9 times its step at one site.
Now a rank counts, for each peer, in how many of its exchanges it has waited for that one. A wait weighs as much as 10 MB, which is what a link of 1 GB/s carries in 10 ms. The same job now moves after 7 s.

| What to count | Verdict |
|---|---|
| Seconds waited | They follow the present placement, and a component that is simply faster waits long for the other |
| Messages | Fifty fields in one burst cross the link once |
| **Exchanges** | Chosen. Collectives count too, so a global sum in every step ties the components together |

**Missed with large fields:** split well, and with 320 KB for each pair, the job took 1.07 and 1.13 times its step at one site, against a target of 1.05. The roofline is 1.013: 10 ms in every 800. A coupling took about 55 ms. With 8 KB, one run on a loaded host gave 0.97, which is noise around 1.
Most likely TCP starts slowly again after 0.8 s of silence; I have not shown that. Only root can turn it off. Next I would have the gateways keep their window open with a trickle of packets.

Ranks of different sizes are left to the packing. A site's cost was tested on the scheduler alone.
