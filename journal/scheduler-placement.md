# Reservations, shares and turns

All figures are simulated.

## Reservations without estimates

Classic backfill needs run-time estimates, and in `mixed.json` they are up to three times too long; Towline's are optional.
But every job can be checkpointed. So small jobs start in any free slots, and are moved out when a reserved job fits without
them. A wrong estimate then delays nobody. That was the first design. Reserving by time was built later, and all were measured: on `mixed.json`
(6 seeds), and on 80 random traces in which several users compete for one main site (2 seeds each; makespan over that without migration).

| Design | `mixed.json` | Mean completion | Longest wait of the 41 light users | 80 traces | Their mean completion |
|---|---|---|---|---|---|
| Loans only | 72.0 ± 0.4 h | 10.8 h | 23 min | 0.964 | 19.2 h |
| By time only, and nobody is moved out (`alternatives/reserve-by-time-only.patch`) | 82.7 ± 2.1 h | 8.1 h | 8.7 h | 1.010 | 17.2 h |
| By time, and loans for the rest (chosen) | 70.9 ± 0.2 h | 10.9 h | 28 min | 0.966 | 18.9 h |
| The same, but jobs that end in time can be moved out too | 70.8 ± 0.5 h | 11.0 h | 27 min | 0.963 | 19.2 h |

Time alone is best for the mean job, since small jobs are never disturbed, and worst for the wide ones and so for the makespan: a reservation made from
estimates that are three times too long comes three times too late. The other three do not differ beyond noise in makespan. The chosen one gives
`towline why` a time to quote, and keeps its word to a job that gave a good estimate. The patch is against the commit "Say that a job's expected start is a late guess".

What failed on the way:

- Reservations that lasted for a job's life piled up, and displaced jobs displaced others in turn. Now only wide jobs keep
  one, and a displaced job loses its own.
- Reservations and turn-taking undid each other: 565 displacements for one job in a random trace of 27. Now slots that were
  gained by right are not borrowed, and a displaced job sits out a turn.
- A reservation outranked a later job of higher priority from the same user. A test found that.
- A borrower that moved by choice counted as having earned its new slots. Five whole-site jobs then waited half a day for small ones
  (random trace 10277: 50 h, and 36 to 38 h once fixed).
- In the demo's trace the wide member displaced 18 small ones a run, although they had more left to run than it had. They are now spared: 1.3 a run,
  and 73.0 s against 75.8 (30 seeds). Letting a wide job wait for a pilot that was due soon did as well there, but cost `mixed.json` 1 to 4 h.

## Priority between users

Users set their own priorities, so a priority that simply outranks other users is an invitation. Three designs were weighed, and the third built:

1. Strict tiers, with a ceiling for each user that the operator sets. It does nothing until it is configured, and starves the lowest tier.
2. Priority as a factor on the share. Everyone would claim the largest factor.
3. Priority counts only while its user is within their share. It needs no setting and wins nobody more in the long run.

The third needs a memory: with one slot and two users, each holds nothing at the moment of choice, so the one who always claimed priority kept
the slot for ever. Hence the moving average of use. Tests also found that a reservation, which is meant to hold off *smaller* jobs, let the first
job to wait go ahead of an equal one with a better claim.

## Does anybody starve?

The heaviest user of `mixed.json` waits over 30 h for some starts, because it submits 1,058 members and fair share gives it what others leave. The better
measure is how long a user has jobs waiting and none running, which the benchmark now prints. Reading the order for starvation found a real case that no trace
had: long jobs go first, so a user who kept submitting long jobs starved their own short one (for all 200 h of a test). Jobs now fall overdue.

`towline why` errs late. Over 270 waits in 30 random traces, the time that it quoted was 0.8 to 27 times the real one (10th to 90th percentile), and 3.5 times at the
median: it takes `--time` at its word, and does not foresee loans, turns or the first of several requests. It says so.

## Turns

At the start of the ensemble there are slots for 170 of 300 members, for two hours. If the rest simply wait, they end two
hours late. Taking turns spreads that wait to about one hour each. Plain longest-remaining-first would also run a queue of
3,000 members round-robin, and all would end at the very end. So a member takes a turn only when its remaining time is at
least what all its user's work needs on the slots that there are. Turns of 8 moves instead of 15 gained nothing (32.36 h
against 32.39 h).

Among unlike jobs the longest estimate says little about which will end last. On the 80 traces above (3 seeds; the standard error of a difference is about 0.004):

| Change | Makespan over no migration | Mean completion | Kept |
|---|---|---|---|
| Turns only for the job with the longest estimate | 0.977 | 18.7 h | |
| For any job that is long beside all the work | 0.969 | 19.0 h | Yes |
| And an estimate is read as a bound: the geometric mean of it and a third of it | 0.961 | 19.1 h | Yes |
| And turns from any user's jobs | 0.942 | 20.6 h | No: overstating `--time` would win slots |
| Only by users within their share, from users who end no later | 0.003 better than without | 4% more | No |
| Jobs that must run one at a time count as one long job | 0.005 better | 3% more; 83 h against 68 on `fragmented.json` | No |

Counting only the slots that a user's jobs can be packed into stopped pointless turns, and also the free ones at wall limits, which had kept members level.
What is left of it is the rule that two jobs take turns only if they could run side by side.

## Jobs wider than any site

| Change | `fragmented.json` | `mixed.json` |
|---|---|---|
| Any slots that add up | 109 to 114 h | 81.4 h |
| Wide jobs first, holding out for close sites, and moving to closer ones | 98.8 h | 75.4 h |
| Sites weighed also by how often any of the gang's pilots is lost | | 71.7 h |

One seed each, with the early costs. The 17,000-rank member was first started on 184 pilots at 8 sites. One of them was
lost every ten minutes, which is how long its 4 TB take to move, so it held a third of all slots and made no progress.

The bound in `fragmented.json` (67.6 h) is far from reach: only two of its wide members fit at once, which alone makes 84 h
before any cost of spanning.
