# One table of a mapped file's blocks

Five bugs of writable mappings had one cause. The model of a held file lags behind its disk, and three side records said by how much: digests, doubtful ranges and the noted time.
They were updated in different places, and some callers read the model without catching up.

**The invariant is now that a block's entry is the digest of the bytes that the log and every other node have, or else it is unknown.** A hole counts as zeros. A write or a truncation makes an entry unknown,
and so does sending other bytes than were digested. `replica/mapped_blocks.py` has the whole table.

| Question | Options | Chosen |
|---|---|---|
| A block that another node fetches | Doubt it always, as before. Or digest the file again after sending. Or digest the very bytes that go. | The last. The first logs a write that never happened, which moves the file's time and voids every other node's copy. The second can read other bytes than were sent. |
| A block that has become a hole | Drop its digest. Or log it as written. | It depends on the log. A rough first patch always dropped the digest, which is right after a truncation, since the log has no content there either. But `MADV_REMOVE` punches a hole that the log has not seen, so a hole where the log has content is logged as written. |
| The blocks that `stat` counts | Log the stores first. Or take the kernel's count. Or count no holes. | The last. The first hashes the whole file at each `stat`. The second is known only on the holder's node, and lags on network file systems. `tar --sparse` of a held file now reads its holes too. |
| Which calls look for a store's time | Every change. Or only a change of mode or times. | The second, in the path that all changes share. Any other change gives the file a later time anyway, and would pay a trip to the proxy for nothing. |

## Cost

Another node reads a mapped file twice with `dd`. The figures are seconds on one busy machine, in three runs of each build in turn.

| | `27477069` | Now |
|---|---|---|
| 1 MiB, first read | 0.078, 0.065, 0.063 | 0.065, 0.062, 0.067 |
| 1 MiB, second read | 0.072, 0.055, 0.052 | 0.047, 0.046, 0.046 |
| 200 MiB, first read | 1.00, 1.19, 1.12 | 1.23, 1.08, 1.25 |
| 200 MiB, second read | 0.88, 0.88, 0.90 | 0.35, 0.40, 0.38 |

So the first read costs about a tenth more for its digests, and the second no longer fetches the file again.

## The oracle

`test_random_stores_of_few_values_show_as_in_a_plain_file` draws stores, writes, truncations, punched holes, reads on three nodes, cuts and changes of holder from three values and six offsets, so that equal bytes and holes recur.
It reads as a tool for sparse files would, and checks that the time moves only with a change. Without the fix 6 of its first 10 seeds fail, and with it 203 of 203 pass. It has no writer that never pauses, and no small disk:
those belong to `read-of-growing-log-never-returns` and `mapped-file-over-half-the-disk-is-never-saved`.
