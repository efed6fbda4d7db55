# A rerun dropped files that it had never delivered

Fixed, and never released. Found by a model that tested [delivery](../delivery.md).

**How it showed.** A job failed, and its files were delivered as they stood. The user ran `rm DIR/*`, which spares `.towline-delivery`, and then `rerun`. Each file that the rerun made with the same bytes
was not written, and was dropped from the stores. The job read `completed`. The same happened within one job that removed a file and wrote it again after the user had deleted the first copy.

**Cause.** The ledger took equal content for the same delivery. A model that repeats its results makes equal content all the time.

**Fix.** An entry proves the delivery of one version, with its time, by one job. Anything else is looked for in `DIR`, and is written if it has gone. Only a file that takes its content from that very place is exempt, as after a `touch`.
A draft can now have the name of an older entry, so it gets that name only when it is whole. Otherwise a crash would have installed half a file.

Never dropping a file whose copy is missing would be simpler. But a user who moves each file to tape as it arrives would then fill the stores.

**Tests.** `test_a_rerun_delivers_again_what_the_user_has_cleared_away`, and `test_bytes_that_are_made_anew_come_again_and_whole_if_their_copy_has_gone`.
