# Unchanged inputs are not read again

**Problem.** Each leg of a run linked to the same forcing, and each submission read and hashed all of it, only to learn that the stores had it.

**Decision.** The client keeps the chunks' digests of each file of 16 MiB or more, under its device, inode, size and both times (`client/known_digests.py`). It claims those chunks at the store under the upload's hold, and reads
only the ones that the store no longer has. A second submission beside 200 MB of forcing reads 93 MB in all, the software of the job and the client included.

The change time is the only evidence that a program cannot set back, and it has gaps:

| Gap | What closes it |
|---|---|
| A second write within one tick of the file system's clock | A file is remembered only if its change time was 2 s old before it was read. |
| A write through a shared mapping whose page is already dirty | The file is flushed first, after which the next such write moves the time. A test does that. |
| tmpfs never cleans a page, and FAT and FUSE may have no true change time | Only files on ext4, XFS, Btrfs, ZFS, NFS, Lustre and GPFS are remembered. Only ext4 has been tried. |
| NFS answers `stat` from a cache | The file is opened, and its descriptor is asked. |
| The stores have collected a chunk since | The claim does not name it, so it is read and put again. |

By reasoning, a file server whose clock is more than a second behind the client's, and that keeps whole seconds, reopens the first gap for a file that is written twice within a second while it is being submitted.

| Option, by reasoning | Why not |
|---|---|
| Size and modification time, as `rsync` uses | `cp -p` and `touch -r` defeat it. That was [a bug here before](bugs/cached-hash-hides-changed-input.md). |
| One SQLite file | Homes are often on NFS, where its locks are unreliable. One small file for each input needs none. |
| The digests in an extended attribute | Forcing is seldom the user's to write, and setting one moves the change time. |
