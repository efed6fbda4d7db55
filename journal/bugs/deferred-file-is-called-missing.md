# deferred-file-is-called-missing

Found by a model that read the code, and then stopped a process with `ptrace` just after the kernel's miss. A program got `ENOENT` for a [deferred file](../deferred-files.md) that existed all along.

| When | Cause | Fix |
|---|---|---|
| The job moved just after the miss, and the new node had deferred nothing yet | The library asked the new file table whether files are deferred. | It also uses what the old one said. |
| Just after the miss, a `put` replaced the file, or a rename replaced a link on the way to it | Nothing was laid out, so the call was not repeated. | Both change the stamp by which a call is repeated. |
| The process had no free descriptor | The failure to ask the proxy was dropped. | The call gives `EMFILE`. |
| A raw `chown`, `utime`, `truncate`, `inotify_add_watch` or call on extended attributes | The proxy did not hear of it, or did not lay files out for it. | It does both. |

Listing those calls one by one left room in the filter for only 5 of the loader's 12 call sites, in the worst case. Testing runs of numbers as ranges leaves room for 18, as before.

The first miss was also recorded as a look in vain, and as an attempt to remove the file. A fetch goes by both records. Now only a real miss is recorded.

**Tests.** `tests/files/test_deferred_races.py` and `test_wide.py`. The move is imitated there, by resetting the table.

The stamp changes just before and just after a link is replaced. A call that began and ended wholly between the two, with the rename in its middle, would not be repeated. Closing that would need the lock on names at every miss.
