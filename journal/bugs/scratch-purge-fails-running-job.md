# A purge of scratch space took files that a job had got seconds before

**How it showed.** With `node_path` on scratch and an input that was made a year ago, `find -atime +28 -mtime +28 -delete` took the node's copy, and the job failed with
the blame on its program. The same purge left the user's own file alone.

**Cause.** A node's copy had the input's modification time, and an access time of 1970. That time was a mark: on a kernel before 5.8, any other value shows that a raw system call has read
a placeholder. Software had its old modification time as its access time too.

**Fix.** `pilot/access_times.py`. The mark is now the last whole hour before the file's change time, which a read cannot produce and which `relatime` always replaces. Every six hours the proxy
renews each access time that is over a day old, and keeps the mark or its absence. When a job sets an access time itself, as `cp -p` does, only the file table keeps it.

| Option that lost, by reasoning | Why |
|---|---|
| Remember each file's mark in the proxy | The renewal covers software and images too, and would have to know which job owns each path. |
| A mark in the nanoseconds | Lustre keeps whole seconds. |
| Renew by reading a byte | It does nothing under `noatime`, and looks like a raw read. |
| Make the modification time recent too | Static programs see the disk's time, and Python checks its byte code against that of the software. |

**Left.** A purge that goes by the modification time alone still takes old inputs. On an old kernel, a raw read in the microseconds between the renewal's `lstat` and `utimensat` leaves no trace,
as is already so whenever the proxy marks a file.

**Test.** `tests/files/test_purges.py`.
