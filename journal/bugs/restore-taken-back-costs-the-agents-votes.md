# The admin takes back a restore during which the coordinator was restarted a few times, and its next starts then answer nothing while one store server is away

**Open.** `tests/known_issues/cases/restore-taken-back-costs-the-agents-votes/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 3
Promise: docs/promises.md, on starting with a witness away: "It starts with one voter away | It answers, and takes jobs." docs/operations.md, on taking back a restore: "Commands then work again."
Trigger: Three sites have a store server and an agent each. A backup is restored, and every command says that the records are out of date. The coordinator is restarted three times, and the admin then puts the newest folders back. Jobs run. Later one store server is away, and the coordinator restarts.
Expected: It answers, since every disk is current and three of the four voters are there.
Got: Every command fails with "it waits for store 0 at c", for as long as that server is away.
Cause: Each halted term has raised the agents' marks, and a mark never falls (site/marks.py). The true records' terms are lower, so `AgentVoter._bring_up` (coordinator/control/quorum.py) finds that no agent vouches. A new term's number is chosen above those of the mirrors, and not above the marks. The effect was seen, and the cause was read. It should end once the true terms have passed the halted ones.
Repeats: 3 of 3
Control: The halted coordinator is not restarted, and the later start answers.
Fix: When a proven term finds a mark with a higher term, let it begin a new term above that one at once, while every witness is there. Raising no mark for halted records would do too, if two voters still have each term's number.
Found by: a model testing the operator's tools
