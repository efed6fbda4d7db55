# One store of another deployment replaced a lone coordinator's records

Found by a model testing the operator's tools. A new site's store had the `path` of an earlier trial. The coordinator caught up from its
mirror, overwrote its own disk and every other mirror, and only then halted.

**Cause.** Mirrors were ranked by term alone, and the trial had been restarted more often.

**Fix.** Stores remember [the records' id](../whose-records.md). A foreign mirror counts as empty and is never written, and its store
refuses to copy or collect, and says why in `towline sites`. A store that remembers no id is judged by the id in the records that it offers.
An empty disk takes the mirrors' id only if they agree. A foreign agent is refused too, since copying an export over a trial's home keeps
`agent.json`.

**Test.** `test_a_store_with_another_deployments_newer_records_...` and `test_an_agent_or_a_store_of_another_deployment_...` in
`tests/coordinator/test_whose_records.py`.
