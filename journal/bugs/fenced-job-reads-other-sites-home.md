# A fenced job read another site's credentials, records and store

**Found by** a model testing the operator's tools.

**How it showed.** Two sites had their homes in one project space. A user's job at one read the other's coordinator key, and found another
job's token in its records.

**Cause.** The fence resolved every site's relative paths against its own site's home. Nobody knew where the other homes were.

**Fix.** Agents, store servers, the leader and an admin's submissions report their homes. The records keep the list, each lease brings it to
the agents, and those pass it to their proxies. A fence seals the data of each such path that holds a `deployment.toml` on its node, and
hides the rest of it.

**Rejected.** Taking the homes from `add-site`, since a site that was set up by hand has no such entry.

**Test.** `test_another_home_of_the_deployment_is_closed_wherever_it_lies` in `tests/fence/test_privacy.py`,
`test_another_sites_home_is_closed_where_this_site_sees_it` in `tests/fence/test_plan.py`, and the test of homes in
`tests/coordinator/test_whose_records.py`.
