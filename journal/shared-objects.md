# What two ranks hold

**Problem.** Each rank has an image of its own, from when ranks shared nothing. Cells added sharing one kind of object at a time. A tester then found a memfd that was sealed
once for each rank, and a socket that was saved once for each holder. By reading, a pipe, an eventfd and a file's offset were doubled in the same way.

**Decision.** `pilot/image/shared_objects.py` is the cut's one table, by device and inode, and then by `kcmp`.

| Two ranks hold | A restore |
|---|---|
| A file without a name, or in `/dev/shm` | Makes it once, and seals it after the last rank |
| One open file, with its offset | Opens it once (`OpenFile.first_holder`, version 9) |
| A named pipe | Fills it once, as before |
| Anything else | None: the cut is refused, and names the kind, the descriptor and both ranks |

If the holders are in one cell that may still be split, the cells become whole, as they do for a shared mapping of a job's file.

| Option that lost | Why |
|---|---|
| Refuse a shared offset too | Passing a memfd shares its offset, and that is an ordinary way to share memory. Such jobs would have failed. |
| Ignore a shared offset | Two ranks that read tasks from one descriptor would each get all of them after a move. |
| Make sockets and pipes for a whole cell | It is a feature, and no known program needs it. |

**Oracle.** `tests/pilot/test_descriptors_at_random.py`. Ranks make, pass, unlink, map, seal and reopen random objects. Each cut is restored twice in a row, or must name
what was planted, and the log must equal that on the bare kernel.

**Left.** A memfd with `F_SEAL_WRITE` that is also mapped comes back with `F_SEAL_FUTURE_WRITE`, since its mappings are writable while they are filled. That is as before.
