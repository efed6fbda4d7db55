# socket-that-two-ranks-hold-is-saved-twice

**Fixed.** Found by a model testing cells, TCP and images. One rank had passed a TCP socket to another. After a move both read the same bytes. With a listener,
the checkpoint counted and every restore found the port taken.

**Cause.** Shared descriptors were looked for only within a rank. So a pipe, an eventfd or a file's offset that two ranks held was silently doubled too.

**Fix.** A cut keeps [one table](../shared-objects.md) for the node. An open file comes back once for all its holders, and any other kind refuses the cut and is named.

**Test.** `tests/pilot/test_descriptors_at_random.py`.
