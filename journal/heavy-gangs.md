# Heavy gangs

All figures are simulated. A member of `heavy` is 3.84 TB, and 50 of them fill 53 places.

## The simulator

It now has legs and delivery, for the rivals and the limit too. Two things in it were untrue.

- It held a member's slots while its output was copied, where the coordinator frees them once one site has it. It also copied the output beside the write, which the lead does not.
- If a pilot ended during that write, the redone work was booked against an older stay, and came out negative.

A delivery is charged as a read and a write by a store host. A restore reads only the state, and no output.

**Store hosts.** A trace's `store_hosts` cap all of a site's storage, at 1.25 GB/s each. Real nodes that can see the storage write and read it themselves, and
`nodes_bypass_store_hosts` models that. It is off unless a trace sets it, so that the traces mean what they did. It charges the hosts nothing for a restore, where real nodes
have been seen to get up to a quarter of their bytes through a server.

**Time.** A run took 95 s of CPU, with a flat profile. Looking at most every 150 s where all moves are slow gave 54 s. Keeping off the pool, whose 7,000 workers each cost a
pass, and hearing less often from roomy stores gave 25 to 45 s, depending on the machine's load.

## The roofline

A move is three passes over its own site's storage, one over another's, and one over a link. With the hosts' cap, 50 running members need about 27 GB/s of the centres' 26, and
a tenth of that leaks to periodic cuts. So about 43 can run, and 148 h would take every store and link being always busy. Marlin's link can serve 10 of its 13 places, with or
without the cap.

## What each change gained

Hours, on tuning seeds 1 and 2. Each row adds to those above it. One run differs from the next by 5 to 10 h, so the mean member says more than the makespan, and there was not the
CPU time to measure each rule alone.

| Change | `heavy`: makespan; mean member | With the hosts bypassed |
|---|---|---|
| None, seed 1 | 208; 201 | |
| The slower tick | 220; 211 on seed 1 | 179; 162 on seed 1 |
| Keep off futile sites, leave only as early as the deadlines require, one gang a pilot, and ask a better site for slots | 200; 194 | 171; 159 |
| No moves by choice from a congested site, fresh pilots, first pilots of at most 64 nodes, and copies aimed at a site with an earlier checkpoint | 195; 183 on seed 2 | 164; 151 |
| Leaders take the risky site, and 3% is allowed over the estimate | 201 on seed 2 | 154; 149 on seed 2 |
| A second copy on an uplink is tried every 2 copies, not 20 | 3 h less; 3 h less | |

Whether the slower tick itself costs time on `heavy` is open. On `login_node` it does not (65.2 h, against 66.7 with the old one).

| Tried | Result |
|---|---|
| No trades at all | Hosts bypassed: 164 against 171. The rule for congested sites came from this. |
| Leaving late also where storage is the limit | `login_node` 65.2 against 60.2, and `heavy` no different. Kept only where the link is the limit. |
| Leaving earlier, so that the last write can follow the copies | 201 against 201. The time went from the link's queue to restores. |
| Fewer periodic cuts while copies queue | 205 against 195, with the same mean: the last member redid 27 h. |

Wall times were not spread over a pilot's life. With one gang a pilot, the first round of early departures spreads the deadlines, and they stay so.

## Faults found on the way

- A laggard's trade could "succeed" on free slots, so its claim was dropped and made again at every pass, for hours.
- A copy that yields to restores could starve. One member stood still for 59 h in a copy, which fits that cause. It is now made urgent when it is overdue.
- A copy to a site that had held an older checkpoint was timed as a whole one, so links of 3 GB/s were believed to carry 8.
- One job with terabytes of undelivered output stood for all at its site, which was then capped beside idle slots.

## What is left

`heavy` misses 155 h by far. Kestrel's hosts are busy all the time, and a write under notice takes all of Marlin's for six minutes, which stalls its link. Only fewer bytes or
fewer passes can mend that. With the hosts bypassed the mean member takes 151 h, and the last one 3 to 20 h more. In the runs that were traced, the worst losses were 18 to 21 h of
uncopied work at Petrel, when its storage is lost while a cut waits for the link.

`cycles` ends with a hindcast of 75 h that is submitted after five, starts after eight, and moves ten times. `modest_io` and `login_node` need keepers.
