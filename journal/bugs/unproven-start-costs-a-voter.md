# A lone coordinator is restarted twice while a site is down, and then answers nothing although only one voter is still away and every disk is current

**Open.** `tests/known_issues/cases/unproven-start-costs-a-voter/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 3
Promise: docs/promises.md, on starting with a witness away: "It starts with one voter away | It answers, and takes jobs." Its exceptions are a change that the disk lacks, and an emptied disk.
Trigger: Three sites have a store server and an agent each, as `add-site` writes them. The login node of c is down. The coordinator restarts and waits for c, so the admin restarts it once more. Then c's agent returns, but its store server does not.
Expected: With the store server and agent of b and the agent of c, it answers.
Got: Every command fails with "it waits for store 0 at c", for as long as that server is away. No job is placed or shown to end.
Cause: The first, unproven term writes its number to the mirror at b (coordinator/control/mirrored.py, `_bring_up`). For the next term that mirror's `had_proven_records` is then false, so it does not vouch, and `Quorum.vouches` counts two doubts. Seen.
Repeats: 2 of 2
Control: The coordinator is restarted once, and takes a job as soon as the agent is back.
Fix: Let a mirror remember that it has held proven records without a gap, as an agent's mark does, so that an unproven term's write does not take its vote away. The trap is an emptied mirror that an unproven term has refilled, which must still vouch for nothing. Otherwise name this exception in the table.
Found by: a model testing the operator's tools
