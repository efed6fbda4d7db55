# Never worse than no migration

All figures are simulated. The aim is still missed, by less. [The second attempt](#second-attempt-means-and-causes) follows the first.

## Method

Random traces 10000 to 10599 were studied. Traces 20000 to 20599 were run once with the old scheduler and once with the final one, and none of
them was looked into. Most of the worst cases were run again with eight seeds, to tell cause from luck: two policies make different requests
within hours, and from then on meet different waits and kills.

| Trace | Over no migration | Mean of 8 seeds | What it was |
|---|---|---|---|
| 10049 | 1.35 | 1.08 | Mostly luck (0.80 to 1.46): one site, long waits, unwarned kills. |
| 10553, 10438 | 1.24, 1.08 | 0.98, 0.86 | A gang on fragments. Fixed. |
| 10284, 10172, 10319 | 1.16, 1.07, 1.07 | 1.01, 0.85, 0.96 | Luck. |
| 10137 | 1.12 | 0.91 (1.1 in six) | The second copy: two preemptions an hour, and a wait for the link after each. |
| 10466 | 1.10 | 1.10 | Order. Five jobs that can only run one at a time start 8 hours later. Fair share does not look for such a chain. |
| 10160 | 1.04 | 1.02 | A job bounced between two sites, 188 runs in all. Fixed. |
| 10370 | 1.02 | 1.16 | A job that needs the whole of a slow, often preempted site (0.77 to 1.69). Not explained. |

In 10137, Towline with one copy takes 11.15, 11.37 and 11.20 h, against 12.48, 12.16 and 12.37 with two, and 11.13, 11.11 and 11.28 without
migration. That is the price of a promise which the other policies do not make, so "never" cannot be had while it is kept.

## What was tried

On the 600 studied traces, of which 490 can be run without migration. Makespan is the geometric mean over the old scheduler's, with its standard
error. The counts are against the other policies as they were before.

| Change | Makespan | Goodput | Worse by over 2% | By over 5% | Kept |
|---|---|---|---|---|---|
| None | 1 | | 25 | 8 | |
| No bouncing | 0.9998 ± 0.0002 | -0.0004 | 23 | 8 | Yes |
| That, and spare requests of two standard deviations | 0.9967 ± 0.0009 | -0.0072 | 17 | 9 | No |
| That, with the spares spread over one queue wait | 0.9972 ± 0.0009 | -0.0061 | 15 | 8 | No |
| No bouncing, and fragments released for two ripe requests | 0.9992 ± 0.0006 | +0.0006 | 18 | 5 | No |
| No bouncing, and fragments released for one | 0.9990 ± 0.0006 | +0.0007 | 18 | 5 | Yes |

**Bouncing.** One rule left paid slots for any batch pilot, and another left a pilot with a late successor for any that lived longer, the pool's
included. A small test made 334 moves where two are right. Moves were cheap, so makespans hid it.

**Fragments.** A gang that fills a site, on pilots with unlike deadlines, was topped up at each deadline after a whole queue wait. Requests of its
full size stood ready all the while, kept out by its own idle pilots. Those are now released. `fragmented.json` went from 102.3 to 99.5 h.

**Spare requests** (`alternatives/spare-requests.patch` and `spare-requests-paced.patch`, against the commit "Name a refusing queue once, and promise
no start from it") were the expected cure for 10049, and left it at 1.30 and 1.38. They buy 0.3% of makespan for 0.7 points of goodput. The policy
without migration shares the provisioning code and gains as much: against it, 20 traces were worse by over 2%, and 10 by over 5%.

## On fresh traces, no gain

| 500 of 600 traces | Over the better other policy | Worse | By over 2% | By over 5% | Worst |
|---|---|---|---|---|---|
| Before | 0.874 | 106 | 15 | 4 | 1.15 |
| After | 0.874 | 103 | 15 | 4 | 1.15 |

Towline's own makespan was 0.9996 ± 0.0007 of what it had been. The fall from 25 to 18 above came from choosing the cases. The two fixes stay
because each removes a waste that a test shows directly, and costs nothing elsewhere: over 16 seeds the ensemble went from 32.73 to 32.67 h (over
the first five, from 32.66 to 32.70).

## Also found: starving at a silent site

With real processes, a job whose pool was cut off stayed paused while 40 younger jobs ran elsewhere. It was stopped only if there was room at that
instant, and waiting jobs always took the room first. No trace showed it, since every cut-off there ends. It now joins the queue as soon as a
younger job waits. Stopping it in any case would throw away unsaved work while nobody competes for the slots.

## Second attempt: means and causes

One run a trace cannot tell luck from policy. The rules fix the draws of a site's k-th request, so both policies meet the same luck only until they first
ask for different things. Traces 10000 to 10399 were therefore run with 4 seeds, and the close and noisy ones with 16. Of the 329 that can be run without
migration, 43 were worse in the mean, 19 by over 0.5% and 6 by over 2%. Reading the last job's history in each gave these causes.

| Cause | Example | Cure |
|---|---|---|
| Thrift. The job that ended last left a steady pool for a riskier free site, or was moved to empty a pilot. Its slack had been worked out from estimates up to three times too long. | 10200, 10305, 10339: 0.3 to 1.4% | A job that may be last spends 0.1% of its time on thrift. Slack counts only if it would survive a threefold overestimate. |
| A job stayed on risky pilots while safe ones were to be had: a move needed a gain of 5%, and nothing asked for safer slots. | 10196: 0.7% | Any gain that repays the move three times is taken, and asked for. Risk includes the wait for new slots. |
| A reserved job caused requests at a site where it could never fit beside its equal. The other policy, pinned elsewhere, got a useful spare pilot by the same accident. | 10307: 4% | No such requests. Spare pilots are kept on purpose. |
| Turns between jobs that could only run one at a time. | 10157: 1% | None are taken. |
| A borrower that had moved by choice could not be moved out. | 10277: 9% | [It can](scheduler-placement.md). |
| A move by choice while only one site could store: the cut never counted, and the job started again. Found among traces 30000 to 30599, which therefore no longer count as fresh. | 30492: 78% in one run | No such moves. |
| The second copy. | 10137, 10113, 10158: 3 to 10% | None. It is a promise. It now overlaps the write, and members share a risky site by trading places. |
| Order. Among unlike jobs, one whose estimate happens to be honest looks short, is run late and ends last. | 12348: 9% | None that removes it: run times are hidden. [Better turns](scheduler-placement.md#turns) gain on average. |
| A scripted outage or burst strikes the site that Towline chose and not the other's. | 30093: 1.4% | None: they are hidden too. |

The last two are luck, but luck that other seeds do not average out, since a seed changes neither run times nor the script. No policy that ever differs from
another can be sure to match it against such a script.

The policy `no-migration-two-copies` separates the promise's price from the scheduler's doing. The policies that Towline is judged against still keep one copy.
They share the provisioning, the order and the costs, so they changed too: on 199 studied traces no migration took 0.998 ± 0.004 of its former time, and on the
ensemble 38.5 h against 40.2. Towline's own makespan on those traces was 0.996 ± 0.003 of what it had been, with one point more goodput, before the last
three fixes: the work went into the tail, not the mean.

The price is money. Without a budget on the pool, a job with `--time` whose moves are costly now stays on paid slots where it used to leave them.

Wrong guess: that the rule "do as the other policy does unless a move is expected to pay" would be enough. It removes the first four causes. The largest losses
were plain bugs, and what is left is not about moves at all.

On fresh traces (40000 to 40599; the counts before are from 20000 to 20599, with the older costs), one seed each: worse on 74 of 495 where it had been 103 of 500, by over 2% on
7 against 15, and by 10% at worst against 15%. The means are in `journal/figures/scheduling.md`.
