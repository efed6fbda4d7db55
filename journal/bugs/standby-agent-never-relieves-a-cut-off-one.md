# The acting agent loses its way to the gateway, and its site stays out of reach for good beside a sound standby

**Open.** `tests/known_issues/cases/standby-agent-never-relieves-a-cut-off-one/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 3
Promise: B17 (cutting off one node "may cost time"; here without end), and docs/deployment.md on `agents`: "One acts, and any others stand by. A takeover stops no job."
Trigger: A site has two agents. The acting one's host loses its route to the site's gateway, as after a wrong firewall rule, and still answers the standby.
Expected: The standby takes over, and the job runs on.
Got: The job is paused and the site `unreachable` for as long as the fault lasts. Killing the acting agent mends it at once. Seen once each in a larger lab: the same if that agent's host drops packets over 1,500 bytes, and if it reaches no compute node, when a running job also loses its pilots and its work.
Cause: site/agent.py chooses by liveness alone. `AgentView` says nothing of whether the acting agent has a coordinator or any proxy, and it never stands by for lack of them.
Control: The standby loses that route, and the job completes.
Fix: An agent that has had no lease for a while stands by if another answers, and waits before it acts again.
Found by: a model testing the core
