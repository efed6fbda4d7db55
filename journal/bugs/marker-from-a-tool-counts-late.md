# A marker that a short-lived tool wrote counted late, or not at all

Found by a model testing restart sets, and reproduced in three forms.

| Form | Cause | Fix |
|---|---|---|
| `touch done`, from the second set on, never counted | Only a change of content made a file await a close | A marker whose time was set counts at the next close of a descriptor that can write |
| A writer that exits without closing, such as `(exec > done; echo 1)`, counted 0.1 s late, when the script had gone on | The proxy only polled for the last writer | While markers are watched, `_exit` first closes the job's files, and is held like any close |
| Now and then an empty marker counted, and the job failed for one that "was closed while empty" | After a close had counted the marker, the polling task counted its next version, still open | The task counts only what it has itself seen closed twice |

A writer that is killed, or that exits with several threads, is still found by polling. Closing its descriptors could fail the other
threads' calls. Setting a marker's time by its path alone does not count, since `shutil.copy2` does that after the close.

**Test.** `tests/files/test_restart_sets.py`: `test_a_marker_that_is_only_touched_counts_each_time`, and the last form of
`test_the_writer_of_the_last_marker_is_held_until_the_cut`. The third form made another test there fail under load.
