# A second store server with the first one's `path` deleted the site's data

**Found by** a model testing the operator's tools, on a file system that keeps locks for each host apart.

**Cause.** Only SQLite's lock kept a second server out. Each then listed the same chunks, and the second gave up its "copies", which were the only files.

**Fix.** Before it opens anything, a server renames a folder to `store-owner` in its `path`, which only one can do. The one file in it has the server's name, and any other server is refused. An old `path`
is adopted by the first server to start. One of three coordinators does the same. A server on a full disk starts without that mark, and its site then gives up no second copy.

| Option | Why not |
|---|---|
| Compare the paths in `deployment.toml` across hosts | Local disks of two hosts rightly have the same path, and one folder can have two. |
| A random id, which `GiveUp` carries | Two servers of a deployment differ in their names, so each owning its folder already proves two folders. Another deployment's data is refused by the index. |
| Bind the mark to the host or the inode | A backup or a move would be refused. |
| The name as the content of a TOML file | This was built first. `test_silent_damage_to_a_whole_disk_is_repaired` then failed, since one flipped bit kept the server from starting. A checksum would have ruled out an edit by hand. |

**Cost.** A server whose place in the list and address both change needs a `mv`. The refusal gives the line.

**Tests.** `tests/store/test_folder_owners.py`.
