# A leg waited for ever to deliver

Fixed, and never released. Found by a model that tested [delivery](../delivery.md).

**How it showed.** The second leg of a chain appended to a file that the first had delivered. It was paused, since that file was "in the way". Moving it, as the message said, would have taken away the only copy of the first part.
A job that had taken a sparse file, and left it alone, was paused too if the user had moved that file away.

**Fix.** A job that goes on from others may replace a file that equals its own input, byte for byte. It first claims that version with a symbolic link, so that of two heirs only one wins. The pieces that it
overwrites stay in `.towline-delivery/earlier-jobs`, because earlier outputs name them. Nothing deletes those, as no server knows all the jobs that do. Holes no longer hide that a file came from its own place.

Giving a chain one ledger was the other option. It does nothing for `--input-from`, and lets parallel legs overwrite each other.

**Tests.** `test_legs_change_the_files_that_earlier_legs_have_delivered`, and the two about heirs in `tests/store/test_delivery.py`.
