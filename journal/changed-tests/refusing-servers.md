# Changed tests: servers that refuse, and second tries

| Test | Change | Verdict |
|---|---|---|
| `test_a_cut_does_not_build_on_one_that_is_out_of_reach`, for a move | The first cut after the loss must now succeed and be whole. Before, it had to fail, and the second had to be whole. The case of running ranks is as it was. | It asserted the rule that [was replaced](../refusing-servers.md). Judged by the author of the fix. |
| The broken build "names the pages of a cut that failed" | It leaves out the same call, which now has a line of its own. | The same fault. |
| The stand-ins in `test_streams.py`, `hardware.py` and `test_dealer.py`, and two tests that reach into the index's connections | They follow new names. | No assertion changed. |
