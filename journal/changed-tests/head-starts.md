# Changed tests of reading ahead

`test_a_move_is_right_whatever_became_of_the_guess` waited until the next node's proxy had grown by 48 MB. A large rank is now [filled before the root](../reading-ahead.md), so those bytes
pass through the proxy and stay in the rank. The test waits for the same growth in the proxy and its descendants together. These include the ranks' parent and the router, with 10 to 40 MB of their own,
so it may go on a little sooner. `tests/pilot/test_head_starts.py` waits for the rank's own memory.
