# Checking the promises on the rebuilt path of checkpoints

A model that wrote none of the changes read the diff since `1adb67e0` for ways to break a promise, and then recorded real runs under faults.
**No run lost a submission or a counted checkpoint, gave a wrong answer, or ran split.** It found one regression that costs work.
All ran on one machine of 32 cores, at a load of 50 to 180, so the times are rough.

## What was run

| Real processes | Commit | Faults | Audits of checkpoints on disk |
|---|---|---|---|
| `benchmarks.faults`: `random` 7201 and 7202, `lasting` 7211, `steered` 7221 | `fb9569d1` | 116 | 279 |
| `steered` 7222 and `delivering` 7231 | `d4deff0b` | 26 | 72 |
| Eight heavy campaigns, seeds 7301 to 7308 | `fb9569d1` | 215 | 530 |
| One more, seed 7401, with disks that store writes wrongly | `0368fccc` | 20 | 47 |
| Three runs of overlapping random faults on full links | `fb9569d1` | 102 | None |
| Five runs with links full of moves, and a store, gateway or link that fails | `fb9569d1`, `d4deff0b` | 25 | None |
| Seven storms of six notices, four of them with a frozen store or a lost leader | `fb9569d1`, `d4deff0b` | 46 | None |

- The heavy campaigns use the nemesis and checker of `tests/promises`, with three or four servers a site, 8 to 12 MB a rank and links of 25 to 60 MB/s.
  One had a quota. From seed 7303 on, every kept root was audited again each six seconds, to catch a collection that takes too much.
- The last three rows were judged by a checker that imports nothing of Towline, and takes `status` at its word for "two sites". It caught all of ten doctored records.
- The record of `lasting` 7211 was judged after one line was removed, which a second launch in the same directory had added by mistake.

| Deterministic simulation | Commit | Seeds | Faults | Checkpoints | Failed |
|---|---|---|---|---|---|
| `--wide`, from 710000 | `fb9569d1` | 150 | 2,624 | 1,146 | 0 |
| From 720000 | `d4deff0b` | 100 | 1,662 | 792 | 0 |
| `--wide --carry`, from 740000 | `0368fccc` | 20 | 398 | 220 | 0 |

A last run of overlapping faults and 20 more seeds at `0368fccc` were broken off, to leave the machine to CI. They were not judged.

## The ways that were tried

| A way to break a promise | Why it does not work | The trial |
|---|---|---|
| A copy counts without being read back | Surveys, offers and the dealer's answers are only hints. `Roots._settle` has the site's own servers vouch for every chunk. | In three campaigns, disks changed a byte in 0.8 to 3% of large writes, 55 in all. Every counted root was whole at two sites. A cut that was damaged at its source was declared destroyed. |
| A copy counts without being synced | A pack is indexed only after it is finished. | In one campaign each of 892 writes had a wrong byte until its file was synced. No breach. |
| `afresh` is dropped | Each round passes it on. | A copy to a mock of S3 is read back. That had no test, and now has one. |
| A collection takes what a root needs while a server is away | It spares all that was there when the root was first missed, and only a later confirmation counts. | The repeated audits, with servers killed, frozen and hung for up to 25 s. Whether they met an `unconfirmed` root was not counted. |
| A node uses a peer's chunk unchecked | It hashes the whole chunk first. | A build without that check fails its test. |
| A chunk crosses the fence between users | Only proxies are served, from memory that no job can read. | Read only |

Eight builds were broken on purpose, and run against the nearest tests. Six were caught, and the one that dropped `afresh` was not.
The eighth listed counted roots as `unconfirmed`. It is undecided, since the test that failed was failing anyway.

## What was found

1. **A storm through the servers was not served in order.** Six cuts of 81 MB had 18 s on 18 MB/s, so four fit. One or two were saved, in four runs, with one server or three.
   The first took 12 to 15 s, where a lone cut takes 4.3. On a shared file system three were saved, in turn. `deaa6be6` had saved four of eight.
   Requests that were all slow together were taken for hung. `5e7d0acd` mends that on simulated hardware, and **has not met these storms.**
2. A client printed a traceback if it asked for the list of stores while no coordinator answered. Fixed.
3. A test of making room stopped a server that no longer held any of the checkpoint, and so failed in every run. The product was right.

The reading missed a real loss of work, which a test found: a write with no question was thrown away for a damaged copy, on the word of an old hash.
It had followed what makes a copy count, and not what a write may discard.

## What stays open

- A restore at a third site picks its source by distance, and not by rate. With one link at a twentieth, two members took 105 and 110 s to start, though the other holder's link was sound.
  That was at `fb9569d1`. A later run did not restore at a third site, and the choice is unchanged.
- A periodic write to a shared file system waits without bound while more urgent ones fill it. That is on purpose.

## Promises that this check has not tried

- Power loss with real unsynced writes, which takes separate machines. The trial above covers chunk files, and neither directories nor the index.
- The fence between users on the path from node to node.
- Stores on S3 under faults, a real parallel file system, packet loss, and more than five servers a site.
- Jobs with whole cells under faults, beyond the `sharer` jobs of the random campaigns.
- Delivery and chains with more than two servers a site.
- All that changed after `0368fccc`.
