# `up` started agents of two sites on one `path`

A lead from a model that read `init`'s checks. On real daemons:

| Shared by | What happened |
|---|---|
| Agents of two sites | Both ran, and replaced each other's `agent.json`. By the code, a restart then takes the other site's waiting requests and spending for its own. |
| Stores of two sites | The second did not start: "database is locked". |
| An agent and its standby, or daemons of three kinds | Jobs ran rightly through `down` and `up`. That stays allowed. |

**Fix.** `up` refuses the first two, and two coordinators, by name. `init` cannot: each site may get a home of its own, and hosts of two sites may have one name.

**Test.** `test_up_refuses_daemons_of_two_sites_...` in `tests/cli/test_homes.py`.
