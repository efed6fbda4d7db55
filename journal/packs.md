# Taking the servers out of a cut

**Problem.** Most bytes are periodic cuts that never leave their site. Each was sealed, sent, opened, hashed again and written by a server, at
2 core-s/GB and 0.7 GB/s a server, so the README's ensemble needed over a hundred servers. A prototype with no faults to handle wrote a cut in 1.5
times the disk's own time, verified a pack for 0.20 core-s/GB, and took, hashed, wrote and forwarded a copy for 0.6 to 1.2.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What is in a pack? | A new kind of object that manifests name; or ordinary chunks | Ordinary chunks. A blob's name can now be a place in a pack, so copying, marking and repair did not change, and old manifests stay valid. |
| How does a node know that it shares the file system? | A setting; or trying | Trying. The server makes a directory with a random name, and only the same file system has it. A setting can only turn that off. |
| Where is a directory's hold recorded? | A table; or its name | Its name. That needs no commit before the first byte, and outlives a lost index. |
| Where is "verified" recorded? | A column; or memory | Memory, by blob and stamp. A column costs a commit for each read, and a restarted server should hash again anyway. |
| Does a node ask which chunks the site has? | A claim for each message, as before; or no | No. That is a request for every 4 MB, more than the server's whole budget. A duplicate is dead room in its pack. |
| When does a pack close? | By size; or by time | At 1 GiB, if nobody waits for it. With a copy under way, at a tenth of the cut's age: sizes that double would leave a third of the cut to be copied at the end. |
| When is a pack compacted? | Below 75%, always; or lazily | Lazily. A running job's packs mostly empty within a cut or two, and compaction passes through the server. |
| What if a write or a hand-over fails? | Fail the cut; keep its memory until then; or read the pack back | Read it back and hash it. Keeping a GiB a node in memory would cost more than the cut. |

The first four were reasoned out, and only the chosen side was built.

## Measured

Four nodes of 1 GiB on an idle machine, three runs each.

| Step | Cut, over direct writes | Server for the cut | Cut and copy | Server to send; to take |
|---|---|---|---|---|
| Packs | 1.06 to 2.24 | 0.023 to 0.035 | 6.0 to 12.7 s | 2.1 to 2.9; 1.8 to 2.6 |
| And buffers in huge pages | 1.09 to 1.19 | 0.019 to 0.035 | 5.7 to 7.2 s | 1.9 to 2.2; 1.7 to 2.0 |

Huge pages are within the noise: the first row's worst run had a crowded host. They were kept for the earlier result in `store-throughput.md`.

## What went wrong

- **Every chunk was read twice.** Both sites are asked to confirm at the same moment, so the first hashed the whole cut while the copy read it
  too. The wrong guess was that starting from opposite ends would make them meet in the middle: the disk is faster than the link, so the verifier got
  nearly all the way. It now waits while a copy is reading its chunks, and a chunk that has been hashed is sent without a second hash.
- **A packed chunk is not where its hash says.** A read from another site tried each server in turn, a round trip each. It now tries the last
  server that had such a chunk, and then all the others at once.
- **A read could race a compaction,** find the old file gone, and call the chunk lost. A row is now read again before its absence is believed.

## What a copy cost then

On a busy machine, in core-seconds a GB for the sender and the receiver: TCP 0.40 and 0.31, Python 0.40 each, AES-GCM 0.25 and 0.21, BLAKE3 0.24 and
0.21, waking threads 0.13 and 0.17, the disk 0.06 and 0.14. No line of Python has more than a tenth of its share. [copies-in-packs.md](copies-in-packs.md) has what was done about that.
