# A driver saw `done` while scratch still held the last cycle's state

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** A job of the stand-ins rewrote 1,000 tiles in a folder of `--writes`, and touched `done` in its own directory. When `done` appeared, all tiles were old.

**Cause.** Each place was committed before the next was downloaded.

**Fix.** All places fill their drafts, and one list of changes is then applied in the job's order. See [Order of return](../order-of-return.md).

**Test.** `tests/end_to_end/test_order_of_return.py`.
