# A site's two agents cannot reach each other, both act, and sound jobs are killed unsaved while `sites` shows nothing wrong

**Open.** `tests/known_issues/cases/agents-that-miss-each-other-restart-jobs/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: loss
Rank: 2
Promise: C26 and docs/deployment.md: "One acts, and any others stand by. A takeover stops no job." C1. Only work that had not counted is lost, and no job was seen to run split.
Trigger: The two agents' hosts lose the way to each other, as by a firewall rule between two login nodes. Both still reach the gateway, the queue and every node.
Expected: Jobs run on under one agent.
Got: Within seconds both running jobs are stopped with "pilot fell silent", and start again with their work lost. The agents take the coordinator's connection from each other hundreds of times in 80 s, and `sites` says `up`. In a larger lab, where the pilots came to be shared out between the agents, one job restarted three times in 70 s in this way ("west has none of its ranks"), and made no progress.
Cause: The standby acts as soon as it cannot see the other (site/agent.py, `run`). The coordinator gives the site to whichever listed agent has greeted last (coordinator/replica.py, `_hear_agent`; `Agents.admit` refuses only unlisted ones), and the loser greets again at once. Each reports the pilots whose proxies are joined to the other as silent or unknown.
Control: The agents reach each other. No job restarts.
Fix: Let the coordinator refuse an agent's greeting, with `REPLACED`, while another agent of the site is connected and renews its lease.
Found by: a model testing the core
