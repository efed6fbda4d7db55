# Inside the stores

Inputs, checkpoints and final outputs live in the sites' stores. A site's store is one or more servers, each with its own
directory or S3 prefix. Data counts once it is hash-checked and fsynced at two sites; the coordinator records only hashes.

## Configuring a store

```toml
[[sites.kestrel.stores]]
address = "login1:7410"
path = "/projects/tidewater/towline/store-0"
quota_bytes = 40_000_000_000_000

[[sites.pool.stores]]
address = "10.0.0.5:7410"
path = "store-0"                      # with S3, only the index
s3_url = "s3://tidewater/towline"
```

| Key | Meaning |
|---|---|
| `address` | Where the site's nodes and gateways reach the server. |
| `path` | Its directory, on storage that outlives pilots and honours `fsync`. No two servers share one. |
| `quota_bytes` | The most that this server holds. It also leaves 2% of its file system free, up to 256 MB. |
| `direct` | `false` keeps nodes from writing and reading in `path` themselves, which they otherwise do if they can see it. |
| `s3_url` | Keeps the chunks under `PREFIX/store-SITE-INDEX/`. Credentials and region come from boto3's usual places, whose files are read again when they change. A server refuses to start if it is added, changed or removed for a `path` that has been used, so add a new server instead. |
| `s3_endpoint` | For an S3 service other than Amazon's. |

Choose a file system that is not purged. A purge is repaired from the other site at the next audit, but two sites with like policies
remove the same old output on the same day. The scrub leaves access times alone, so it does not hold a purge off. Turn versioning off
for a bucket, or expire old versions: otherwise deleting frees nothing.

Add servers for bandwidth, and so that the site goes on when one is down. Add them at the end of the list, and restart the
site's daemons; no data has to move. Other sites and users learn of them from the site's own servers. A site holds one copy of each chunk, on one of its servers. The S3 back end has been
tested only against `moto`.

No bandwidth has to be stated. While a job spans from either site, the gateways measure the link's queue and pace copies just under its rate, so that the
job's messages do not wait behind them. Otherwise copies go as fast as TCP does, with BBR if the gateways' account may choose it. To cap them, set the link's `bytes_s` or the sites' `uplink_bytes_s`: copies
then take at most 97% of the least, or 90% while a job spans. `towline sites` shows the bytes that each site stores and has sent out.

A server keeps up to 600 MB of buffers, and holds up to 1 GB more of writes that are under way. Chunks of 1 MiB and more bypass the page cache where the file
system allows `O_DIRECT`.

## What is stored

| Thing | Is |
|---|---|
| Chunk | Up to 4 MiB, named by its BLAKE3 hash, and so stored and sent once per site. |
| Manifest | A payload, and the chunks and manifests that it needs. Up to 1 GiB. |
| Tree | A manifest that lists a directory: files as extents of chunks, holes, symbolic and hard links, modes and times. |
| `index.sqlite` | What a server has, its chunks under 128 KiB, holds, what each manifest names, when each chunk was hashed, and the highest term and epochs that it has seen. |
| `index.ballast`, `mirror.ballast` | 4 MB or more each, set aside beside the index and a mirror of the coordinator's records, so that `remove` works on a disk that others have filled. A lone coordinator has `control.ballast`. |
| `chunks/` | The packs, and a file for each larger chunk that came alone. A lost or older index catches up from their names and tables. |
| Pack | `chunks/p-JOB.EPOCH.CUT-RANDOM/N.pack`: up to 1 GiB of one node's chunks, and a table of them. A server's own are under `p-0.0.0-RANDOM`. |

A job's tree also lists the targets of the input directory's links, under their absolute paths. A file that many members link
to is read and stored once. [paths.md](paths.md) says what is sent, and what is refused.

## How data moves

A proxy writes to [a few servers of its own site](../few-streams.md), as each is free. A chunk of an upload ranks the servers by a hash, and goes to the first that is up and has room.
That server offers it to the second site, which pulls it at once, so the copy overlaps the write. The coordinator then asks
both sites to confirm all that the checkpoint's root reaches, and they pull whatever is missing.

A restore reads from its own site, whose server fetches what it lacks from the nearest site that has it, and keeps it while the
job lasts. Whoever receives a chunk hashes it, and a server hashes it again when it reads it for a client.

### What a site's word means

A site confirms a root only if each chunk's file is unchanged, and its own servers have hashed the chunk lately, as they wrote it or by reading it back.

| Root | Hashed |
|---|---|
| An output | All of it, after the site was asked |
| Inputs, or a repair | All of it, at most one lease before, 20 s by default |
| A checkpoint | All of it within a day, and within a lease the 64 MB that had gone longest unchecked |

A damaged chunk is copied again, or the cut is given up. Damage that a checkpoint misses is found by a later one, by a read or by the scrub. It may cost time, but never
an answer. Except for an output, chunks in S3 are left to the service's own checks, and only their ETags are compared.

### Packs

If a node can write in a server's `path`, as on a parallel file system, a cut of 1 MiB or more bypasses the servers. Nothing has to be
configured, and no lock between nodes is used. A site with no shared file system, or with S3, goes through the servers as above.

1. A server checks the cut's epoch, and makes a directory with a random name for this cut and node.
2. The node writes packs there, past the page cache, and syncs and closes each. They are of 1 GiB, or smaller while a copy follows the cut.
3. The node hands each pack over. The server compares the table, syncs the file again and indexes it, and reads none of the data.
4. Only when the cut is to count does the server read and hash its chunks, once, as it sends them to the second site.
5. If the job's next nodes wait there, that site's servers have each node fetch, hash, write and sync its own share. It fills its ranks from the same bytes. The servers
   finish the share of a node that fails, or that takes half a lease over a request.

A pack counts towards the quota once it is handed over. So a node's pack may hold at most a sixteenth of its share of the free room, and
once that is under 4 MiB the node writes through the servers. So do all further tries to store an output, which send only what the site lacks.

After any error the node reads its chunks back, sends them through the servers, and has the pack deleted. A restore reads chunks straight from the file system
and hashes them, and asks a server for any that it cannot get.

A server writes packs too, for a copy or a write of 8 MiB or more (256 KiB in S3), and indexes each only once it is whole and synced.

A cut's directory is otherwise left alone until the cut's hold has ended, and a pack is deleted when no chunk in it is needed. The chunks that are
still needed are moved out of a pack once they are under an eighth of it. That threshold is 70% if the job has ended or the store is over
80% full. Quotas count whole packs. A server with no room to move the chunks punches holes between them instead, if its file system can.

### Urgency

| Urgency | For |
|---|---|
| Rescue | A cut that races its pilot's end |
| Restart | A copy or a read that a stopped job or a person waits for; uploads and outputs |
| Move | A planned move |
| Periodic | Periodic cuts and their copies |
| Repair | Rebuilding a lost or damaged copy |

Each is served before those below it, and within one urgency the older copy finishes first. No bandwidth has to be known.

| Where | How |
|---|---|
| A link | The receiving server keeps only as many fetches under way as the link carries in 80 ms plus four round trips, and twice as many if a job waits. More urgent fetches start at once, and take the places of less urgent ones. |
| A gateway | Stores use separate connections for each urgency. While one has bytes waiting for the link, less urgent ones get 128 kB/s each. Jobs' messages are never held back. |
| A site's uplink | A server holds periodic data back while it sends anything more urgent. |
| Writes through a server | The same as a link, with 150 ms. |
| A shared file system | A node pauses its packs while another writes more urgent ones. |

Work that is held back still gets one message a second. A copy that is called off stops once the messages under way have arrived, and they are
not sent again, unless a more urgent copy has waited a second for them. When a job takes a newer cut, the early copy of its previous cut is
ended. A site with no store of its own writes and reads across the link unpaced, and its gateways know no urgency for that.

## Faults

| Fault | What happens |
|---|---|
| A server is down | Writes go to the site's other servers. Its chunks are read from other sites, and after `patience_s` copied to the other servers. The site still counts as their holder. Once it is back, an audit deletes the second copies. |
| A server is frozen, or its host has vanished | The same, after each process has waited about 2 s for it. A write is then repeated elsewhere, and the first answer counts. A job's output waits for half a lease. |
| A server reaches no gateway | If another of its site does, it refuses writes and fetches, and declines to deal or to read through. `towline sites` names it. |
| A server's reads hang | It tries to read a new file. While that has not come back for 5 s, or a query of its index has made no progress for as long, it refuses writes. |
| A server's disk is slow | If a commit takes it over 0.2 s, and four times as long as another server of the site, new data goes to the others, and an upload that waits for it turns to them. `towline sites` names it. |
| A server's disk hangs | Once it has finished no write for 2 s, and for four times as long as its recent commits took, writes and copies also go to the site's other servers, and cuts then to other sites. The first to finish is taken. After 5 s `towline sites` names it. |
| A node's mount of the shared file system hangs | Once none of its calls has ended for 3 s, a read asks a server. A write fails its cut after 10 s, and the next cut goes through the servers. |
| A gateway is slow | A fetch whose connection has brought nothing for a second, and for eight times as long as the others take, is made again on another. |
| An empty or older disk | Noticed at the next probe, within a quarter of a lease, also by a coordinator that has just started. What the site had confirmed of data that does not count yet is void. `status` leaves the site out until it has been audited, but the repair of unarchived jobs' data begins at once. `towline sites` shows both. |
| A file deleted or rewritten | Found when it is next read, reused or counted, by its size and time, and at every audit. |
| Reads fail, as with EIO | The chunks are out of reach, and `towline sites` says so. A file goes only once a whole copy has replaced it. |
| Silent damage | A copy is dropped once two reads have given the wrong hash. Reused chunks are [hashed again](#what-a-sites-word-means) before a root counts. The scrub reads everything back at 50 MB/s per server, and rests for ten minutes to a week, by the store's size (a week on S3). |
| The index cannot be read | The server stops serving, or waits at its start, and tries again every second. If the error is for good, move `index.sqlite` away. |
| A folder cannot be listed | Its chunks are out of reach, and the rest is collected as usual. With a new index the server cannot know what lies there, so it deletes nothing, and `towline sites` says so. |
| Something answers in the place of S3 | A bare 404, a page, or a wrong range is an error: the chunks are out of reach. An object is absent only on `NoSuchKey`, and damaged only if the bucket lists it with the ETag that was read. |
| A damaged index | Only if its check fails twice while the file reads whole. It is kept as `index.damaged`, its whole rows are copied, large chunks are indexed again, and the rest is copied back. |
| A manifest of a newer release | Nothing is deleted at the site, and its root is neither lost nor durable, until the servers are upgraded. |
| A full disk or quota | Writes go to the other servers. When all are full, they fail with the cause, which `towline sites` shows. Reads go on. |
| A bucket or a folder that takes no writes | After a write has failed, the server counts as full until a trial write works. So does one whose bucket leaves a trial unanswered for half a lease. |
| An old epoch or coordinator | Refused, once the server has seen a newer one. |

A server serves as soon as it starts, and checks its index and its disk meanwhile. It collects once it has listed its disk,
and says that it lacks a chunk only once its index is checked too.

Data is reported lost only when every server of every site has answered that it has no whole copy. While one is out of reach,
the job waits. So if a server is gone for good, start an empty one in its place ([operations](operations.md)). The job also waits while
the servers and the coordinator go by different lists of servers, and `towline sites` then says that a `deployment.toml` is out of date.

The report deletes nothing. A lost output stays listed until its job is removed, as do a failed or cancelled job's last files, and a lost checkpoint until a newer one counts or the job
completes. If their disks come back, as after a start on a wrong `path`, they are found again, and `rerun --from-checkpoint` works.

`towline sites` shows a collection that keeps failing, and a coordinator's first audit of a site for as long as it lasts.

## Collection

Only the leading coordinator collects, one site at a time:

1. Each server starts to note every chunk that is written or reused.
2. Only then does the coordinator list the roots that it needs, and the holds under which uploads and cuts are being written.
3. Each server counts what the new roots reach, and takes off what the dropped ones reached. If a manifest is out of reach, nothing is deleted.
4. Each server deletes what no root reaches, no listed hold has, and nothing has used since step 1.

So whatever began before step 1 is in the list, and whatever began later has been noted. Holds are on disk, and survive a
restart. An incarnation's hold ends at the latest when it has been gone for `patience_s` with its sites in reach.

A server remembers what each manifest names. If one is destroyed before any server has read it, nobody knows which chunks it named. So each server keeps all that it held when that manifest was
first missed, and collects only what has come since. `towline sites` names the jobs that must be removed to free that data.

A collection runs after garbage is made, at most every half lease, and looks only at what has changed. After a fault it also *checks* the whole index. An *audit* lists the disk or the bucket
first. It runs every ten minutes to a day, by the number of roots, and at once when a store shrinks or its servers change.

A check reports each root that should be whole at the site and is not, and the coordinator has it repaired. A root is reported only if
every server there has answered. Each server keeps 12 bytes of memory for each chunk that its site's roots reach.

## Quotas

A running job needs room for two cuts at each of two sites: its newest checkpoint, and the next. With room for three, it also keeps the
checkpoint before. The coordinator orders a cut only if all of it fits beside those under way, and cuts that end a pilot go first. When a
site is short of room, whether by `quota_bytes` or by its disk, it frees these in turn, and measures again after each:

1. Garbage, such as failed cuts, and uploads that have stood still for `patience_s`.
2. Copies that are only a cache, and then third copies, once two other sites have hashed theirs again.
3. Stuck cuts that a newer one has overtaken.
4. A job's older checkpoint, while its newest is whole at two sites and nobody reads the older. Its story says so. Then, once in a shortage, an audit gives up the chunks that two of the site's servers hold.
5. At a full site, its parts of other sites' cuts that do not count. For `10 × patience_s` it then takes such a cut only if all of it fits. Next, its part of a job's last files, if their copy has been stuck for `patience_s` and another site has them whole. It is tried again when there is more room, and now and then.
6. The checkpoint before a cut that was to stay at its site, by having that cut copied.

The second copy of a job's last files is not begun at a site that seems unable to hold them even after step 4. The job's `reason` gives their size, and
the copy begins within `patience_s` once it fits. Steps 1 to 4 are taken for it, unless another site takes it or it is larger than the whole store.

The newest checkpoint never goes. If nothing is left to free, the job's `reason` gives the sizes and the remedy. The size of a cut is a guess,
so it is still tried once every `patience_s`.

## Who may do what

| Credential | May |
|---|---|
| A user | Write under an upload's hold, and read a chunk whose hash they know. Nothing lists hashes. |
| A proxy | Also write under an incarnation's hold, and open and hand over packs. |
| A store | Read, and offer chunks to another server or ask it to pull. |
| A coordinator | Also confirm, repair and collect. |

Figures are in [performance/store.md](../../docs/performance/store.md).
