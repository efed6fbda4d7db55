# Each restart stored a job's unchanged memory on other servers again

**Fixed.** Found by a model testing the stores' bulk data. A site of four servers held 178, 270 and then 333 MB for one checkpoint of 150 MB, and the fifth notice found no room.

**Cause.** All memory was taken for new and sent, unasked, to the servers that the new node happened to choose. A server drops only the doubles in its own index, and only an audit gives up the others.

**Fix.** A chunk that the restored checkpoint or the node's last try names is claimed where it lies, also where nodes write packs. One question finds 256 of them. After any trouble it is written.
Memory that has changed costs no question, as before. A site that is short of room has the existing audit run, once in each shortage, and that never leaves the only copy on a server that is hung or reaches no gateway.

**Tests.** `test_memory_that_the_site_is_known_to_have_is_claimed_where_it_lies_or_else_written`, `test_a_site_that_is_short_of_room_is_audited_once_for_chunks_that_it_holds_twice`
and `test_an_audit_never_gives_up_a_copy_for_one_on_a_server_that_hangs`.
