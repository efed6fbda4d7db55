# A purge that took `chunks` itself was never repaired, and nothing said so

Found by a model testing storage and the control plane. Every audit at that site failed, `sites` was blank, and the next lost disk destroyed a completed output.

**Cause.** The listing raised an error for the missing folder, and the coordinator only logged a failed collection.

**Fix.** The server makes the folder again, but only if its index still lies beside it. Without the index the file system may only be unmounted. For the
same reason a write no longer makes the folder's parents. A collection that has failed for a lease is shown in `sites`.

**Test.** `test_a_purge_that_takes_the_folder_of_chunks_is_repaired` and `test_an_unmounted_file_system_is_not_taken_for_a_purge` in `tests/store/test_disk_errors.py`.
