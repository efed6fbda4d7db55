# The stores dropped a file whose delivered copy had been zeroed

**Found by** a model that reviewed the code's design.

**How it showed.** A delivered file's first block was zeroed, with its size and time kept, while the stores still held the file. Two checkpoints later they dropped theirs, and the only
copy was the damaged one.

**Cause.** A copy was checked once, when it got its name. The list of files that may be dropped rested on the ledger alone.

**Fix.** The server looks at each file as it hands out that list (`store/server/delivery/rechecks.py`). If its time of change has moved, it is read again, in the way that a later
reader would. A copy that differs is left alone, since it may be an edit, and the stores keep the job's version. One that has gone still counts, since users may move files away, unless
it had been seen to differ.

Looking in each round instead would have missed this very case: the damage came between a round and the next cut. Damage that moves no time, or that comes after the drop, is the
destination's own risk.

**Cost.** One `lstat` for each file that has yet to be dropped, at each cut, in eight threads. It was not timed.

**Test.** The first in `tests/store/test_delivered_files.py`, and `test_the_stores_keep_a_file_whose_delivered_copy_is_damaged` in `tests/end_to_end/test_delivery.py`.

**A wrong first version** passed its unit test and still dropped the file. It looked by the plain path, which the lab hides from its servers, and so took every file for one that had been moved away.
