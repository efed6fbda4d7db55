# Checking the promises since `0368fccc`

A model that changed no code for cuts, copies or collection read each change to them since [the last check](proof-of-the-new-paths.md), and ran new seeds.
**It covers up to `70f5a60f`.** It found no loss and no wrong answer. Its verdicts on changed tests are [apart](changed-tests/second-reading-since-1f2d0dd5.md).

## Runs

All were on one machine, at a load of 40 to 130, but for the trials of rows and of a stopped proxy. None broke a promise. A job that failed was one that is written to exit with an error.

"Full" is the checker of `tests/promises` with links of 15 to 50 MB/s, three or four servers a site, and images of 6 to 10 MB a rank. Every fourth fault takes all of a site's pilots and then strikes a server.
Each checkpoint that counts is looked for on the disks when it first counts, and again every 6 s.

| Run | Commit | Faults | Jobs completed | Audits of checkpoints, first and again |
|---|---|---|---|---|
| Full, seed 8101: one coordinator | before `b5c0379f` | 30 | 22 | 102, 74 |
| Full, 8102: three coordinators, slow stores | `b5c0379f` | 30 | 15 | 54, 58 |
| Full, 8105: a quota, a shared file system | `b09f4d5a` | 30 | 17 | 80, 64 |
| Full, 8103 | `e86d4ae4` | 30 | 15 | 70, 42 |
| Full, 8110: a quota, slow stores | `e7881825` | 30 | 15 | 93, 71 |
| Full, 8104 | `eea8f9a6` | 23 | 13 | 32, 43 |
| Single proxies killed or stopped, often with the agent or a coordinator just after, 8121 | `546ca77e` | 18 | 20 | 138, 71 |
| The same, with a random share of each process buffered at each cut, 8122 | `e7881825` | 18 | 10 | 44, 45 |
| The campaign `delivering`, 8111 | `b09f4d5a` | 17 | 14 | 146 |
| The campaign `coupled`, 8131 | `eea8f9a6` | 17 | 12 | 75 |
| The campaign `random`, 8141 | `70f5a60f` | 10 | 18 | 27 |
| Faults every few seconds with the links full, 8201 and 8202 | `b5c0379f`, `e86d4ae4` | | 10 of 10 | |
| The simulation, `--wide`: 60 seeds from 810000, and 60 from 820000 | `b5c0379f`, `546ca77e` | 1,866 | | |
| The simulation, `--carry`: 30 seeds from 830000 | `eea8f9a6` | 445 | | |

A storm of six cuts through three slow servers saved three at `b09f4d5a`, in one run. Four would fit. The last check saw one or two.

## Ways to break a promise that were looked for

| Change | The way | Why it holds |
|---|---|---|
| Hints from a filter and the index | A hint makes a copy count, or a root lost | Hints only say where to look for a chunk, and which offers to skip. Every chunk of a root is then confirmed as before. |
| Small chunks read together | A read-back is served from the cache | A run that came from the cache is never given to a check, and a second try reads the chunk alone. |
| A cut read back while it is written | A hash from before the write is trusted | It only asks early for the same check. |
| A cut that is buffered in part | Memory of two instants | No process of the node is released until all that is not buffered has been read. Seed 8122. |
| Regions and pages listed in C | A page or a guard is missed | The bits and the cases are those of the Python that it replaced. Read only, besides the campaigns' checksums. |
| Rows of a shared file in one change | Its bounds are taken for bytes written | Each user of a write's range was read. The one that keeps the bounds only fetches too much. Two jobs of two nodes wrote changing rows of a file, with a cut each second, and each lost its pilot seven times. Every byte was right. |
| A pilot outlives a node | Two incarnations at once | Only a proxy's proven end or the lapse of its lease frees a job, as before. Five nodes were lost alone in 8121 and 8122, all by a kill. In another trial one proxy of three was stopped, and the agent was restarted once the node was lost. The proxy ended when it woke, and only its job restarted. |
| A delivery that is given up | The output goes with it | With the destination killed, the fetched output was that of a plain run. |

## "No site has a whole copy" during a delivery

It was a false alarm. The stores keep a job's two newest checkpoints, and none for the sake of a round of delivery. A round that outlasts two checkpoints may find its own collected.
With a checkpoint each second, a file rewritten twice a second, and the destination's site slowed and frozen six times, two rounds met this. The next round delivered all within 1.2 s, and each file's checksum was right in the end.

| Option | Verdict |
|---|---|
| Keep a round's checkpoint until it ends | No. A destination that hangs would hold a third checkpoint's room, also under a quota. |
| Report nothing if the checkpoint has been replaced | No. A destination that always fails slowly would then never be named. |
| **Say what has most likely happened** | Chosen, for rounds of a running job. An ended job's output is kept, so there the words stand. |

## The fence, on reads from node to node

| A way for one user to get another's chunk | Trial on a real proxy |
|---|---|
| Ask a proxy for it by its name, with a user's credential | No byte comes, where a proxy's credential gets all. `tests/fence/test_shared_chunks.py` |
| Join its chain, to be dialled by the next node | The store answers `denied`. The same test. |
| Read the proxy's memory or its key from a job | Neither opens. Both do with `users_trust_each_other`. Tried once. |

## What this check has not tried

- Stores on S3 under faults, a real parallel file system, packet loss, and more than four servers a site.
- Power loss, which takes separate machines and was tried apart from this check.
