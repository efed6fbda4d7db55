# Running pilots kept the old `orphan_s`

Found by a model testing the operator's tools. The limit was raised for a long backup, and the pilots ended after the old one all the same.

**Cause.** `Uplink` kept the `[timing]` of its start, though the agent sends each new file.

**Fix.** It reads the newest. The lead, the cutter and early launches already read it for each launch.

**Test.** `test_a_proxy_goes_by_the_orphan_s_of_its_agents_newest_file` in `tests/pilot/test_proxy.py`.
