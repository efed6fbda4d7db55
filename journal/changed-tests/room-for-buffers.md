# Room for buffers

`tests/image/test_storing.py` pretended a shortage by replacing `buffers.spare_bytes`. The look at the node's memory has moved to [its account](../node-accounts.md), so those tests replace it there.

`leave_room_for` encoded the old rule, by which half of the ranks' memory stayed free. It now states the same share as what the account can lend. The tests' assertions are unchanged, and
`tests/image/test_node_memory.py` checks the new rule.
