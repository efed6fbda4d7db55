# With one store server of the other site up and that site's agent down, every submission and cancel fails, and the message blames a store that is answering

**Open.** `tests/known_issues/cases/lone-witness-confirms-nothing/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: wrong message
Rank: 3
Promise: docs/promises.md allows the refusal: "Only one voter answers | As when no witness answers". docs/storage.md promises that "`towline sites` names each fault, and any repair".
Trigger: A lone coordinator at east, and two store servers and an agent at west. One of those servers and the agent are down, as during work on two login nodes.
Expected: The submission is confirmed. Or the refusal says that a second voter is missing, and that starting either the agent or the other server ends the wait.
Got: `submit` and `cancel` exit 1 with "it is recorded at one site only, until the store of another answers". That is false, since `store-west-0` has recorded it, and `doctor` says that it answers. A finished job reads `running`, with "its newest state is not shown until the store of another site has recorded it". Nothing says that the agent would do. All is right again once the daemons are back.
Cause: coordinator/leader.py:134 and protocol/waits.py:250 still have the words from before the voters. Seen.
Repeats: 3 of 3
Control: With the agent up, the submission is confirmed.
Fix: Let the quorum name the voters that have not answered, as the wait at a start does, and use that in the refusal, the job's reason and `sites`.
Found by: a model testing the known bugs
