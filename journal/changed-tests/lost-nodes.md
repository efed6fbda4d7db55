# Tests that changed when pilots began to outlive a node

Both asserted the behaviour that was to go: that one node's fault ends its pilot. [The decision](../lost-nodes.md).

| Test | Before | Now |
|---|---|---|
| `site/test_pilots.py`, `test_one_silent_node_loses_the_pilot_only_after_patience` | One silent node of two ends the pilot after `patience_s`, and not before. | Two of three do, with the same assertions. One of three is `test_a_silent_node_is_lost_after_patience_and_never_comes_back`. |
| `site/test_leases.py`, `..._a_deaf_node_loses_its_pilot` | The pilot ends, and the agent reports the incarnation as broken. | The deaf node is lost, a heartbeat later. The coordinator now stops the incarnation, which `test_only_the_gang_on_a_lost_node_restarts` shows for other faults. |
