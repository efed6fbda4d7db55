# Tests that changed when nodes began to ask for turns

| Test | Change | Why |
|---|---|---|
| `store/test_streams.py::test_a_slow_server_gives_way_to_another` | The server that takes over has one request under way, and not two. The other five counts are as they were. | A node now limits its requests in all, here to eight. The slow server is still left for exactly one other. |
| `simulation/wide.py` | It lowers one more limit. | Its tiny cuts would otherwise never ask for a turn. |
