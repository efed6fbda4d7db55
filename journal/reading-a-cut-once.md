# Reading a cut once at its source

**Problem.** A node writes its packs straight to the shared file system, so the site's servers must read them once to hash them. They must also read them for the second site.
The two were meant to be one read, but a count of a move's calls showed 1.89, 1.67 and 1.70 reads at 60, 250 and 600 MB/s. The verifier waited 0.2 s for news of the copy, and then read on by itself.
A disk is faster than a link, so it soon had read nearly everything.

| Option | Why not |
|---|---|
| Wait 5 s | It gave 1.03 at two rates. But a periodic copy may wait minutes for its link, and the verifier begins before the copy's first request. |
| Ask the source only once the copy has ended | It adds a walk of the manifests and a round trip to each move's stand-still, and an output's two sites would hash it one after the other. Not built. |
| The source asks the other site whether its copy has ended | It cannot tell a copy that has yet to begin from one that never will. Only the coordinator knows. Not built. |
| **The coordinator names the sites that are fetching, and asks again when they have ended** | Chosen. |

The source asks those sites what they have, hashes that at once, and leaves the rest to the copy with no time limit, which later became two minutes without a read. It answers when the copy has read the last chunk, so nothing is added to a move.
If the copy fails or is called off, the coordinator repeats its request without the sites.

**Result.** Under 1.05 reads at 12, 60 and 250 MB/s and with no limit (`tests/store/test_bytes_read.py`). With the sites left out of the request, the same test counts 2.00.

**Costs.** The source confirms a cut only when the copy ends, and not minutes sooner. A confirmation of over 4 MiB sends one more request to each server of the other site, for each 4,096 chunks to hash.

**Not covered.** The sites of a job that spans copy from each other, and could wait for each other for ever. They keep the pause of 0.2 s. An output that was copied while it was written is read again, since it must be hashed afresh.
