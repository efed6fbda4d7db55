# Tests that changed when named pipes, writable mappings and TCP began to work

| Test | Change | Why |
|---|---|---|
| `tests/files/test_refusals.py`, `test_what_is_not_supported_is_named` | A device takes the place of a named pipe, and the mapping's row has gone. | Both work now. |
| The same file's four tests of `make`, astropy and `mprotect` | They run as jobs of the level before, and two of them now also assert the refusals of those rows. | Such jobs keep the old rules. `test_named_pipes.py` and `test_writable_mappings.py` have today's. |
| `tests/end_to_end/programs/legs.py` | It keeps a UDP socket in place of a listener. | It must hold something that no image can, and a listener now moves. |
| `tests/known_issues/test_programs.py`, the join between two sites | It asserts the right result, and is no longer expected to fail. | The bug is fixed. |
