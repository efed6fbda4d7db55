# A server that was down stopped checkpoints at another site

Found by a model testing the core. One site had room for two cuts, and a server of the other was down. The older checkpoint was never freed,
so no new one counted.

**Cause.** The older checkpoint goes only while the newest is safe, and `is_safe` asked for all the servers of both holders.

**Fix.** A holder also counts if a census that began after its last server went has found the root whole on the others. This leads to a
deletion, so it rests on that proof, and never on the mere lack of a doubt. Each checkpoint therefore waits for one collection before it
frees the one before. Cached and third copies use the same test.

**Test.** `test_the_older_checkpoint_makes_room_once_the_newest_is_whole_without_the_absent_server` in
`tests/coordinator/test_repair_room.py`. An [older test](../changed-tests/room.md) asked for the bug.
