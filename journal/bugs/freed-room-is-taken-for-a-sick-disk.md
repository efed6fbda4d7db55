# A write fills the node's disk just as a removed file is freed, and the sound job restarts

**Fixed.** `test_a_write_that_failed_just_before_room_was_freed_is_tried_again` in `tests/files/test_small_disk.py` shows it.

Found by the model that fixed failed reads, when `test_a_disk_that_holds_the_file_once_is_enough` failed by chance: 3 of 36 runs on a busy machine.

**Cause.** The file was freed between the process's `ENOSPC` and its request. The proxy then found nothing to free and a disk with room, and [took the error for the disk's own](quota-on-node-spoils-output-in-silence.md).

**Fix.** A thread tries its call again if any file has been freed since it was last told to. That costs one more try before a true error is reported.
