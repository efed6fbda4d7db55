# When a server is away with the only copy of a cut

With 45 servers, one is usually away. A model testing failures under load, and the run at full size, found five things that then cost more than that server's share.
Figures are from real processes, one run each.

## A stopped job dropped its work

After `patience_s` it restarted from the checkpoint before, whatever the cut held: two of three members redid 150 s for a reboot of 36. If the whole site was away, the same job waited.
There is now one rule. It waits for `patience_s` or for as long as the work in the cut took, whichever is longer, so it never loses more than twice what foresight would. Nothing was redone.

The other option was to call the copy off and let the planner order it again. That would not cover cuts that the planner has not ordered. It is also needless, since a stuck copy
holds no turn in [the line](one-line-of-transfers.md). A job that still runs does not wait at all: its next cut is ordered at once, and writes everything again.

## A try that was never answered counted as hopeful for ever

In an earlier build, whose code was not kept, three jobs never ran again and showed no trouble. A try is now judged by the progress that the site reports.

- While bytes are missing, it fails after `patience_s` in which it has neither advanced nor waited in a line that moves.
- Reading back reports nothing. So a cut then also gets the time that 10 MB/s would need, doubled with each such failure. An output's size is not known, so that part has no limit:
  a wrong verdict would make a finished job run again.
- The next try goes through another server.

## A returning site sent each cut twice

Its agent is heard before its store, so both places went to other sites. The source now keeps its place until its store refuses. Five members waited 0.8 times the case's least, where it was 2.4.

Handing such cuts to the planner was not built. It would choose targets afresh, and so throw away what an inherited copy has sent. The leader gives them a place by their age and work instead.

## One unread manifest stopped all collection

A manifest that is out of reach may name any chunk.

| Option | Why not |
|---|---|
| Write manifests to two servers | A second request on the path of every rescue, and two absent servers bring the problem back. |
| Spare what was there when the manifest was first missed, as for a destroyed one | Not safe by itself. The server may return, a copy bring newer chunks and be confirmed, and the server leave again. Those chunks would be deleted under a root that then counts. |
| **That, and believe no confirmation from before the collection** | Chosen. |

The proof has two parts. All that was written for the root is older than its first listing, so it is spared. And the root counts only by a try that began after the list was made,
which uses each chunk while the servers note what is used. The first collection that meets such a root deletes nothing, and tells the coordinator which one it is.
Listing every uncounted root instead would make all of a site's copies begin again at each collection.

A counted root still stops a collection, if all of its copies of one manifest are out of reach and no server has read it before. That takes two absent servers.

## Logs took two seconds a job

Each new client needed 2.3 s to find out that a server was silent, against 0.2 s for the whole read, so 60 jobs took minutes. Asking others sooner would fetch large chunks twice over slow links.
The coordinator knows already, and now says so in its answer to the pin that every read begins with.

## "The store has lost a part of an earlier cut"

One cut failed so with no fault made. It was not reproduced, so **the cause is not proved.**

- The check ignored errors, so a server that failed to answer gave the same words as a loss. Handshakes were 13 to 29% of the servers' time in such runs. The message now tells the two apart, and names the server.
- Reading the code showed one true loss. A move may copy a first cut ahead under the ordered cut's hold. If the real cut was then refused, the hold ended, and the next cut built on what was collected.
  No result could be wrong, since this check or the copy finds the gap. Such a cut now starts afresh.
- A collection that deletes too much was looked for in the deterministic simulation: 104 incarnations under notices too short for their cuts, and 57 such checks, found no gap.
