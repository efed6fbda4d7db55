# A fenced job's link in its run directory made the proxy overwrite a hidden file

**Found by** a model testing the journal's leads. One `ln -s` could empty any file of the account.

**Cause.** The run directory is writable inside the fence, and the proxy used plain paths below it, in about forty files.

**Fix.** The directory is a `RunPath`, which walks by descriptors, follows no link in any part, and opens only regular files, without blocking. It is no `Path`, so
the type checker listed every use. Those that only compare a path, or hand it to the job's processes, say `unchecked`.

That showed a worse shape. The folder of notes on shared memory was a link, and a cut removes each name there that is no note. So a job that pointed
the link elsewhere had that whole folder emptied. Behind a fence it is now a real folder, and the proxy's own records of it lie where the job can only read.

| Option | Why not |
|---|---|
| Keep the proxy's files in a folder that is read-only inside | Restored processes know the names, and ranks make and remove files beside them. |
| Hold one descriptor for the directory | It would need closing, and the job cannot replace the top anyway, which is a mount point. Without it each use costs one more `open`. |
| Unlink each name before making it | A job that has planted a link now fails, and that harms only itself. |

**Left.** A datagram that wakes a rank is still sent by name, so a link could lead an empty one to another socket of the account. So could
a link at `pairs.sock` lead a call. Neither reads or changes a file. That socket [is no longer made behind a link](proxy-makes-socket-behind-jobs-link.md).

**Tests.** `tests/fence/test_run_directory.py`.
