# Nothing is deleted or delivered until the records are vouched for

**Problem.** After a restore, only the agents know that the records are old. Stores answer sooner, so the old records
[collected](bugs/unaccepted-restore-empties-the-buckets.md) and [delivered](bugs/unaccepted-restore-overwrites-delivered-file.md) before they halted.

**Decision.** `RollbackRecovery.is_trusted` holds once an agent with a running lease has been heard, or all agents, or one agent a lease ago.
`withheld.py` keeps every order to collect or deliver back until then. Room-making needs no guard of its own, since each of its steps waits for a collection.
The other options were weighed, and not built.

| Option | Why not |
|---|---|
| The wait that users' requests have | It ends after a lease with no agent heard, and an admin may take minutes to reach the next host. |
| Count the lease from the coordinator's start | A late agent with an empty disk would end the wait at once, just before the next one is started. |
| Wait for every agent | One dead site would fill all stores while the others run jobs. |
| Hold the orders with no answer | A cancel of a delivering job and a check of the stores would hang. So after a lease with no agent, each order fails with the reason, and is tried again. |

**Cost.** A new leader that hears no agent neither collects, audits nor delivers. After a full restart with one site dead, that begins a lease later.
An ordinary failover waits only for the first agent's greeting.

**Left.** If the first agent has lost its disk too, and every other stays away for a lease after it, old records are believed.
