# How replicas recover, and where formats lie

## Three coordinators

```toml
[[coordinators]]                 # one of three, each at another site
site = "kestrel"
address = "login1:7400"
path = "coordinator"
etcd_peer = "login1.kestrel.example:2380"
etcd_client = "login1.kestrel.example:2379"
```

Each coordinator runs its own etcd member, so `etcd` must be on its `PATH` (Debian and Ubuntu: `etcd-server`; tested with
3.4.23, 3.5.16 and 3.5.30; the options of 3.6 and later follow their manuals). Do not start etcd yourself. The three must reach each other's `etcd_peer` and `etcd_client` directly, not through
gateways, so they cannot be at a site that allows only outbound connections. Both ports take only coordinators' certificates:
etcd listens on the first, and the coordinator on the second. etcd's own client interface is a Unix socket in `PATH/etcd`,
beside its log.

A member that has stopped never votes again, because nothing can show that its disk is not an older copy. Its coordinator starts
a new one instead:

| Situation | What happens |
|---|---|
| One replica is down | The other two go on. If it led, another leads within seconds, and no job restarts. |
| It returns, with any disk | It catches up from the others, and only then votes. |
| It stays down | The other two remove it and go on as a *pair*, and log that. They do so after 1 s if its host refuses connections, and after `patience_s` if it is silent. |
| One or both of a pair stop | They start again as soon as both run, from the newer of their records. If both stopped and one comes back with an older disk, they wait for the third. |
| Two or three stop together | Nothing is accepted until **all three** run again, since the absent one may hold the only true copy of a write. They then start from the newest of their records. This survives the loss of any one disk. |
| The links between them fail | A side with two replicas goes on. With no such side, they go on when a link returns. |

The first start also needs all three. A waiting replica logs which others it lacks.

etcd's quota is 8 GiB, or an eighth of the lowest `ulimit -v` among the coordinators. A submission is refused if the records would fill
over half of it. Under a limit of 2 GB, that is 128 MiB.

A replica whose records do not match their checksum stops voting, and its disk counts as unreadable. It checks them when it joins, at each
commit that it follows, before another copies them, and every hour.

If one disk cannot be read and another is empty or unreadable too, the replicas do not start cold, since the unreadable one may
hold the only copy of a write. Fix the cause, which is in `PATH/etcd/salvage.log`; they try again every 10 s. To give that disk up,
stop its coordinator and delete `PATH/etcd`.

## Restoring

Restore all coordinators and stores together, from the same backup. Restoring a single node is safe but pointless: it catches up with
the others as an empty one would.

1. Run `towline down --stay` on every host, and cancel the pilots in each queue. Their names start with `towline-`.
2. Remove each coordinator's and store server's `path`, and put its copy there. Leave the agents' as they are.
3. For each store server that has an `s3_url`, put its objects back: `aws s3 sync COPY s3://BUCKET/PREFIX/store-SITE-INDEX/`.
4. Run `towline up --resume` on every host.
5. If any job has been submitted, has run or has been removed since the backup, the agents know, and every command says that the records are out of date. Run
   `towline accept-loss`. [promises.md](../../docs/promises.md#when-the-coordinator-loses-its-disk) says what becomes of jobs.

The agents also know what has been spent of each site's budget, to a thousandth.

Until `accept-loss`, a restore or a start on a wrong `path` can be taken back. Run `towline down --stay` on every host, put back the newest folders of all
coordinators and stores, and then run `towline up --resume`. Going host by host is slower, but loses nothing. The halt ends as soon as the true records are back. A store
server that ran on an old or empty folder during the halt stays *set aside*: it counts as down, and `towline sites` names it. If its newest folder is gone for good,
`towline accept-loss` lets it serve with the one that it has.

Records that have halted never replace
ones that have got further. A replica with such a disk logs that it does not join, and the cluster starts from it once a second has its own back.

## Upgrading

All daemons, pilots and clients must run the same release. Those of different releases refuse each other, and say which is the earlier.

1. With the old release, hold every job, which saves it. Give `towline hold` the ids that `towline status --json | jq -r '.[].id'` prints. Commit `e28670a` has no `hold`, so
   drain each site instead, and wait until `towline sites` shows no pilot.
2. Run `towline down` on every host. [Back up](../../docs/operations.md#backup) now if you may want to go back, since an earlier release cannot open what a later one has written.
3. Install the new release at each site and for each user. Point the `crontab` line, and any provider's `python`, at it.
4. Run `towline up` on every host, and then `towline release --all`, or undo the drains. That also releases jobs that were held for other reasons.

A job that you did not hold loses only its work since its newest checkpoint. Its old pilot gets no lease, so it stops there, and resumes in a new one.
If the old release is gone already, the new `towline down` still has the jobs on `local` pilots checkpointed, though it cannot confirm that.

Each release opens what the earlier ones stored: finished jobs fetch, waiting ones run, and checkpointed ones resume. `tests/upgrade/` checks that from
commits `e28670a`, `7f5d46f` and `eda2cb8`. Commits between those are not releases. A daemon refuses a stored version that it does not know.

A restored process keeps the libraries that it was started with. So a job keeps the *protocol level* of the release that first launched it, and with it
that release's behaviour and some of its faults. Its history says so, and `towline rerun` starts it anew at today's level.

A stored job with restart markers starts once more from its last restart set, and goes on with process images. Its model may begin files anew at that
restart. So each file of the set that the output does not begin with, other than an unchanged input, is added as `NAME.before-restart-N`, after any copies from earlier
restarts. Join them in that order. Copies of files in `$TMPDIR` or in a link's target go to the top of the working directory.

etcd's data is read out by the `etcd` that is installed when its coordinator restarts, so upgrade etcd by one minor version at
a time, on one replica at a time.

| Format | Where | Version | Constant |
|---|---|---|---|
| The deployment | `deployment.toml` | 1 | `protocol.deployment.DEPLOYMENT_VERSION` |
| The protocol level of a job | The coordinator's records | 5; 1 and 4 are kept, and 0 where none is stored | `protocol.levels.LEVEL` |
| The coordinator's records | Its control store, and the mirrors | 3; 1 and 2 are converted | `coordinator.state.records.RECORDS_VERSION` |
| A lone coordinator's database | `control.sqlite` in its `path` | 1 | `coordinator.control.sqlite.SQLITE_VERSION` |
| The layout of keys in etcd | `etcd/` in a replica's `path` | 2 | `coordinator.control.etcd.client.ETCD_LAYOUT_VERSION` |
| A stopped member's records | `etcd/salvage` in a replica's `path` | 1 | `coordinator.control.etcd.salvage.SALVAGE_VERSION` |
| An agent's state | `agent.json` in its `path` | 2 | `site.saved_state.SAVED_STATE_VERSION` |
| A store server's index | `index.sqlite` in its `path` | 3; 1 and 2 are migrated | `store.server.index.INDEX_VERSION` |
| A store server's mirror of a lone coordinator | `mirror.sqlite` in its `path` | 2 | `store.server.mirror.MIRROR_TABLES_VERSION` |
| Packs | Stores | 1 | `store.pack.PACK_VERSION` |
| Manifests | Stores | 1 | `store.manifest.MANIFEST_VERSION` |
| Directory trees | Stores | 3; 1 and 2 are read, and written for inputs, bundles and small outputs | `store.tree.TREE_VERSION` |
| What fetches have written to a directory | `~/.local/state/towline/fetched/` of the user; for earlier `run`s, `*.runs` there | 1 | `client.fetching.record.RECORD_VERSION` |
| Which jobs' lines have been appended to a directory's files | `*.appended` and `*.unreached1` in the same place | 1 | `client.fetching.ledger.LEDGER_VERSION` |
| A job's version of a dataset | In the stores | 1 | `store.datasets.listing.LISTING_VERSION` |
| What has been delivered to a directory | `.towline-delivery/*/ledger` there | 1 | `store.server.delivery.ledger.LEDGER_VERSION` |
| Which jobs were submitted from a directory | `*.receipts` in the same place | 1 | `client.fetching.receipts.RECEIPTS_VERSION` |
| The software that a job brings | `software.json` and `survey.msgpack` in its bundle | 2; 1 is read | `protocol.software.SOFTWARE_VERSION` |
| What a job inherits from its submitter's shell | `settings.msgpack` in its bundle | 1 | `protocol.settings.SETTINGS_VERSION` |
| Snapshots: the root of a checkpoint or an output | Stores | 2; 1 is read | `protocol.snapshot.SNAPSHOT_VERSION` |
| Process images | Checkpoints | 7; 4 to 6 are read | `pilot.image.records.IMAGE_VERSION` |
| Messages in flight | Checkpoints | 4; 3 is read | `pilot.fabric.in_flight.VERSION` |
| A node's part of the working directory | Checkpoints | 5; 3 and 4 are read | `pilot.files.cuts.parts.PART_VERSION` |
| What the scheduler has learned | The control store | 1 | `scheduler.experience.EXPERIENCE_VERSION` |
| Traces | Files for `simulate` and `lab up` | 1 | `sim.trace.TRACE_VERSION` |
| Timelines | The web page, and `simulate --timeline` | 1 | `protocol.timeline.TIMELINE_VERSION` |
| Requests to stores | Connections | 2 | `store.wire.WIRE_VERSION` |
| The handshake, and all messages after it | Connections | 3 | `net.handshake.WIRE_VERSION` |
