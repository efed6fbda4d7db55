# Backfill by borrowing, and taking turns

All figures are simulated.

## Reservations without estimates

Classic backfill needs run-time estimates, and in `mixed.json` they are up to three times too long; Towline's are optional.
But every job can be checkpointed. So small jobs start in any free slots, and are moved out when a reserved job fits without
them. A wrong estimate then delays nobody. Reserving by time was not built.

What failed on the way:

- Reservations that lasted for a job's life piled up, and displaced jobs displaced others in turn. Now only wide jobs keep
  one, and a displaced job loses its own.
- Reservations and turn-taking undid each other: 565 displacements for one job in a random trace of 27. Now slots that were
  gained by right are not borrowed, and a displaced job sits out a turn.
- A reservation outranked a later job of higher priority from the same user. A test found that.

## Turns

At the start of the ensemble there are slots for 170 of 300 members, for two hours. If the rest simply wait, they end two
hours late. Taking turns spreads that wait to about one hour each. Plain longest-remaining-first would also run a queue of
3,000 members round-robin, and all would end at the very end. So a member takes a turn only when its remaining time is at
least what all its user's work needs on the slots that there are. Turns of 8 moves instead of 15 gained nothing (32.36 h
against 32.39 h).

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
