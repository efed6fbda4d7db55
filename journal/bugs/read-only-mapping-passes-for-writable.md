# A read-only mapping passes for a writable one

**Fixed.** A model testing files found it. After one rank had filled a table and unmapped it, all ranks mapped it to read through descriptors that were open for writing too, and the job failed for a writable mapping on two nodes.

The holder counted every mapping that `mprotect` could make writable. Now only one that is writable counts, which also deletes the slow reading of `smaps`.

The trap is a process that has been allowed to call `mprotect` and has yet to. The proposed cure was for it to check under the file's lock, but it does not know which files lie in its range, and a restored process would keep its old library.
So the proxy records that it has allowed such a call, and for that file goes on counting any shared mapping. It records that under the lock of the logging, since a release may be under way when the request comes.

Test: `tests/files/test_writable_mappings.py`, `test_all_may_map_to_read_through_a_writable_descriptor_once_the_stores_are_over`. `test_a_mapping_that_is_made_writable_again_after_a_cut_is_followed` guards the other side.
