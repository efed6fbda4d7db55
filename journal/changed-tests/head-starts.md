# Changed tests of reading ahead

`test_a_move_is_right_whatever_became_of_the_guess` waited until the next node's proxy had grown by 48 MB. A large rank is now [filled before the root](../reading-ahead.md), so those bytes
pass through the proxy and stay in the rank. The test waits for the same growth in the proxy and the ranks together.
