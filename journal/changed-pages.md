# One pass that finds changed pages, encodes and hashes them

**Problem.** Every cut copied, hashed and offered all of a rank's memory. The store dropped a chunk that it had already, but one changed word
spoiled 4 MiB, and only zero words were ever left out. Storing cost a node 1.5 to 1.8 core-seconds a GB, against a limit near 0.2. Nothing
checked that a restored process had the bytes of the saved one: a chunk's name covers the chunk, not the codec or the map.

## Measurements that chose the design

From a prototype with no MPI and no faults, on five cores of a busy AMD EPYC virtual machine. The first table is the share of resident memory
that a second cut stores, for MITgcm at 1° global, Veros at 2° global and a Fortran stencil, all barely spun up.

| Scheme | MITgcm | Veros | Stencil |
|---|---|---|---|
| Zero words left out, chunks compared whole | 0.53 | 0.63 | 0.98 |
| Changed 4 KiB pages | 0.38 | 0.43 | 0.97 |
| Shuffle and zstd-1 | 0.26 | 0.37 | 0.70 |
| **Changed pages and the word codec** | **0.24** | **0.30** | **0.71** |
| Changed words, shuffle, byte delta and zstd-1 | 0.23 | 0.28 | 0.64 |

| Step, core-s/GB | Chosen | Lost |
|---|---|---|
| Fingerprint | NH under a random key, 0.04 | XXH3-128, 0.03, but negating two doubles 64 bytes apart left it the same in 4 of 2^35 random pages. GMAC 0.16; BLAKE3 on 16 KiB 0.19 |
| Codec | Ours with AVX2, 0.10 to 0.14 | Ours in scalar C 0.20 to 0.28; blosc2 with lz4 0.45 to 0.66, with zstd 1.1 to 1.5; the earlier numpy packing 0.38 with its hash |
| Reading a page | Once | Twice, to fingerprint and then to encode: on changing memory it spoiled the next cut 5 times in 800 |
| Where | In the proxy, after the freeze | In the rank: 0.04 to 0.07 s less for 256 MB, but processes restored from the first release could not do it |

Sharing chunks between ranks saved under 1%, and XOR with the previous cut nothing. A writer at low priority stored 2 to 10% of a cut in 2.5 s
while the ranks polled. No library does the fingerprint or the codec near this speed, which is why they are C.

## What the product does differently

- **A chunk has a table, and an image maps pages to slots.** The prototype's chunks said "as before" for a page. That restores a discarded page
  with its old bytes, and makes a restore read every cut since the first.
- **NH pairs neighbouring words** instead of words 32 bytes apart. It is the same work, and then SSE2, AVX2 and AVX-512 give one result from
  one definition, so any node can check any other's cut.
- **Leftovers get chunks of their own.** Writing again what remains of a chunk under three quarters in use makes the second cut larger than
  the prototype's (0.37 against a steady 0.33 on our MITgcm case). After it, pages that never change lie apart from those that always do.
- **A third kind of record** keeps a double's difference from the straight line through its last two neighbours. It took the ocean example from
  0.73 to 0.68, MITgcm's gyre from 0.33 to 0.31, and Veros's channel from 0.58 to 0.56, in one run each at different model times.
- **Small chunks are merged.** A program that touches a few new pages between cuts leaves a small, fully used chunk each time, which the rule
  above never collects.
- **BLAKE3 runs once for each chunk,** not for each 256 KiB while it is in the second-level cache. That gave the prototype 0.07 core-s/GB, but it
  would take the interpreter's lock 32 times as often, with up to 64 threads wanting it.

The checksum paid for itself within minutes. The first sparse mapping that we moved was refused: the kernel's `PAGEMAP_SCAN` had given a
`walk_end` before stretches that it had reported, so some pages were in the image twice. That is our reading, since resuming from the last
stretch instead cured it. A cut now also asserts that its addresses rise.

## Reading the frozen buffer

[cost-of-a-cut.md](cost-of-a-cut.md) takes this and the pause further, on a quiet machine.

`alternatives/read-or-map-the-buffer.c` times the copy into the chunk with the fingerprint. On a machine at twice its cores' load:

| Way | core-s/GB |
|---|---|
| `pread`, 128 KiB at a time (chosen) | 0.33 |
| A mapping for each chunk | 0.38 |
| A mapping that is kept | 0.17 |

The kept mapping is the clear winner, and in a profile of the proxy `pread` is a quarter of a cut's cost, beside BLAKE3's fifth and Python's
fifth. But it adds the size of all ranks to the proxy's resident memory, and a queue that enforces its limit by polling that figure would kill the
pilot. We cannot tell from a node whether its queue does. It would be right to turn on where limits are control groups.

## What made old jobs slow to restore

We assumed that it was the images. It was the files: a log gained a small chunk with every checkpoint, and a patched file a few extents, so
laying out the directory took 0.69 s after 100 checkpoints against 0.03 s after one. Files now follow the same rule as pages for small chunks,
and one with too many seams is packed again. That brought it back to 0.03 to 0.05 s.

## Sparse mappings

`pagemap` has 8 bytes for every page of address space: 2 GB to read for 1 TiB. `PAGEMAP_SCAN` steps over what is empty, but needs Linux 6.7,
and clusters mostly run 4.18 or 5.14. `smaps` also steps over it, and gives only a count for each mapping. So on those kernels the parked process
splits the mapping into up to 1,024 with `MADV_DONTDUMP`, and only slices with a count are read. Pages that are scattered over all slices still
cost the whole read there.

## The pause

Carrying and checking more state made the pause of small ranks about a fifth longer. Reading `smaps` for all ranks at once, skipping `pagemap` for
mappings that are nearly full, and remembering parsed mappings left it about a tenth longer for 1 MB ranks, and within the noise for 256 MB, on a
busy machine. We guessed that letting go of the interpreter's lock at each of a hundred small `/proc` calls was the cost, and made them through
`ctypes.PyDLL`. It was no better in any of four pairs of runs. One describing thread instead of two gained nothing either.
