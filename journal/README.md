# The journal

Each file records one decision: the problem, the options that were tried with their numbers, and the wrong guesses. A file describes the code as it was when it was written, and
[the manual](../docs/README.md) describes today's.

## Key decisions

- [A move, through the daemons](a-move-through-the-daemons.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [The coordinator commits, then acts](commit-then-act.md)
- [The job's state machine, and typed causes](job-state-machine.md)
- [Process images](process-images.md)
- [One byte stream for each pair of ranks](fabric-streams.md)
- [The working directory: a log in shared memory, and no state per descriptor](files-architecture.md)
- [One handshake for every connection, and gateways that only splice](connections.md)
- [Small calls share one connection, and few streams are dialled](shared-connections.md)
- [A node uses few servers, and each takes blocks as it is free](few-streams.md)
- [A node asks for a turn before it chooses its blocks](asking-for-turns.md)
- [Dealing a copy out to a site's hosts](dealing-copies.md)
- [One line of transfers for each site](one-line-of-transfers.md)
- [A server reads bodies in the order of the line](intake.md)
- [A storm's last rounds are served alike](last-rounds.md)
- [Cut first, and keep the ranks](cut-first-and-keep-the-ranks.md), which replaces [one more cut before a known end](safety-cuts.md)
- [Judging one fault in a storm by its cost](one-fault-in-a-storm.md)
- [Who may take a node's memory and descriptors](node-accounts.md)
- [A job's changes come back in its own order](order-of-return.md), and [every place moves forwards](every-place-moves-forwards.md)
- [A job's place in its chain is recorded](chain-places.md)
- [Where members restart after a storm](restarting-at-the-target.md)
- [The planner orders, and no longer rations](ordering-planner.md)
- [A move as one stream](early-launches.md)
- [Deleting needs proof](deleting-needs-proof.md)
- [Cells: ranks that share a node](cells.md)
- [Named pipes, writable mappings and TCP within a job](pipes-mappings-and-tcp.md)
- [The need for whole cells is found from a miss](signs-from-misses.md)
- [What two ranks may hold at a cut](shared-objects.md)
- [One table of a mapped file's blocks](one-table-of-mapped-blocks.md)
- [Hiding a connection's early hang-up](hiding-early-hang-ups.md)
- [Verdicts in doubt](verdicts-in-doubt.md)
- [The deterministic simulation](deterministic-simulation.md)

## Stores, copies and moves

- [Servers that refuse, and cuts that do not wait](refusing-servers.md)
- [The size of a fetch in a storm](fetches-in-a-storm.md)
- [What a copy costs its servers](copies-in-packs.md)
- [When a server is away with the only copy of a cut](cuts-out-of-reach.md)
- [Taking the store hosts off a move's path](data-path.md)
- [A drained job is stopped only once its cut counts](drains.md)
- [What limits a store host](what-limits-a-host.md)
- [Reads, datasets and destinations that hang](hung-reads-and-site-files.md)
- [A store server that answers, but whose disk is hung](hung-stores.md)
- [Whose list of store servers decides that data is lost](lists-of-servers.md)
- [Software and inputs pass from node to node](node-to-node.md)
- [Collection at the cost of what is freed](ownership.md)
- [Taking the servers out of a cut](packs.md)
- [A cut costs what has changed](paged-trees.md)
- [What a planned move waits for](proxy-moves.md)
- [Reading a cut once at its source](reading-a-cut-once.md)
- [Reading a move's memory ahead, at any size](reading-ahead.md)
- [Why a new node read on three cores, and filling before the root](a-nodes-reading.md)
- [A checkpoint that reuses a damaged chunk](reused-chunks.md)
- [Room for outputs and repairs](room-for-outputs-and-repairs.md)
- [What a small job and a removal cost a store](small-store-requests.md)
- [Cutting the power under the new path of copies](power-cuts.md)
- [Deleting old data without racing anything](store-collection.md)
- [Copying checkpoints without hurting the job's messages](store-copies.md)
- [What a gigabyte costs on its way to two sites](store-throughput.md)
- [The time until a checkpoint is safe, against DMTCP](until-safe.md)
- [Nodes that save themselves](unasked-cuts.md)
- [Serving the urgent transfer first, with no known bandwidth](urgency.md)
- [Noticing that a gateway's host is gone](vanished-gateways.md)
- [Warm standbys](warm-standbys.md)

## Scheduling and sites

- [Counting slot-hours](accounts.md)
- [A site in one command](adding-sites.md)
- [Getting a credential to a cloud worker](cloud-credential.md)
- [Launching a gang of EC2 workers](ec2-gangs.md)
- [The limits of a host: processes, open files and neighbours](limits-of-a-host.md)
- [Heavy gangs](heavy-gangs.md)
- [A queue of 100,000 jobs](long-queues.md)
- [Moving at boundaries](moving-at-boundaries.md)
- [A pilot outlives a node](lost-nodes.md)
- [A job stays with one processor vendor](one-vendor.md)
- [Programs of different sizes in one job](program-sizes.md)
- [Providers learn from refusals](providers-learn.md)
- [What running it found at the edges of a centre](real-centres.md)
- [Store often, copy seldom](scheduler-checkpoints.md)
- [Never worse than no migration](scheduler-never-worse.md)
- [Which pilots to ask for](scheduler-pilots.md)
- [Planning for an ensemble's last member](planning-for-the-last-member.md)
- [What grows between 65 members and 300](the-main-job-at-full-width.md)
- [Members take turns on slow nodes](turns-on-slow-nodes.md)
- [Reservations, shares and turns](scheduler-placement.md)
- [Tails, and an honest yardstick](scheduler-tails.md)
- [A site that grants less than its limit](short-grants.md)
- [Charging a fault to its node](sick-nodes.md)
- [Slow is not stuck](slow-is-not-stuck.md)
- [Leaving a slow node, and a site that flaps](slow-nodes.md)
- [A storm starts only the cuts that can finish](storms.md)
- [Centres with no open port, and no daemons on their login nodes](strict-centres.md)
- [One planner for links and stores](transfer-planner.md)

## The coordinator and its records

- [The archive of ended jobs](archive.md)
- [Branches, and analyses that do without some members](branches.md)
- [Knowing that old ranks are dead](confirming-death.md)
- [Checksums on the control records](control-checksums.md)
- [Letting an etcd member come back](etcd-safe-return.md)
- [A member is its whole chain](whole-chains.md)
- [What a key compares](keys.md)
- [A lone coordinator with an empty or older disk](lone-coordinator-disk.md)
- [Submitting thousands of members](many-members.md)
- [One end for every job](one-end-for-every-job.md)
- [Stopping a job keeps its work](stopping-keeps-the-work.md)
- [Work done, time lost and the last line](time-lost.md)
- [Starting with a witness away](two-voters.md)
- [Signals and `put`: each event is tied to a checkpoint](user-events.md)
- [Nothing is deleted or delivered until the records are vouched for](vouched-records.md)
- [Whose records they are, and how new](whose-records.md)

## Process images

- [Background processes: wait as the launcher does, and fail if that is not enough](background-processes.md)
- [One pass that finds changed pages, encodes and hashes them](changed-pages.md)
- [What a cut costs a node, and where that went](cost-of-a-cut.md)
- [Freezing memory at a cut](freezing-memory.md)
- [Parking that the program cannot see](invisible-parking.md)
- [Keepers](keepers.md)
- [A cut and a restore of many ranks](many-ranks-a-node.md)
- [The restart markers are deleted: a job without images is cut only between steps](markers-are-deleted.md)
- [System calls that go round the C library](raw-calls.md)
- [When a program's own restart set is whole: declared, then checked](restart-sets.md)
- [One owner for each name in `/dev/shm`](shared-memory-names.md)
- [Stuck jobs, stacks and crashes](stuck-jobs.md)

## MPI and networks

- [What a message between sites pays beyond the wire](between-sites.md)
- [Bursts of small messages, and crowded nodes](bursts-and-crowded-nodes.md)
- [Collectives that know the machine, and results that do not](collectives.md)
- [When Towline's state of a communicator ends](communicators-lives.md)
- [What batch scripts, sick nodes, the carrier and delivery cost jobs that use none of them](cost-of-scripts-networks-and-delivery.md)
- [Gigabytes between sites](fabric-bandwidth.md)
- [Which way bytes travel between nodes](fabric-paths.md)
- [A gang as a tree](gang-tree.md)
- [What a rank and a proxy keep for each peer](memory-for-each-peer.md)
- [Where MPICH 5.0.2 went wrong under Towline's settings](mpich-corners.md)
- [MPICH's own tests of transfers](mpich-test-suite-transfers.md)
- [MPICH's own test suite](mpich-test-suite.md)
- [Carrying messages over the site's libfabric](network-carrier.md)
- [opx, cxi and psm3, by their source](opx-and-cxi-by-their-source.md)
- [Running Open MPI and Intel MPI binaries](other-mpis.md)
- [How the nodes of an incarnation agree](proxy-lead.md)
- [Fewer messages in the `v` collectives, with no wait for a late rank](relays.md)
- [Where a spawned process lives](spawned-processes.md)
- [What a network costs a step](steps-and-networks.md)
- [Trunks: connections that grow with the nodes](trunks.md)

## A job's files and software

- [The audit looks only where something may have changed](audit-by-watches.md)
- [Reading forcing where the sites hold it](datasets.md)
- [A file reaches a node's disk when it is looked for](deferred-files.md)
- [Keeping one user's job from another's data](fence.md)
- [Making file calls as cheap as before the submitter's paths](file-calls.md)
- [Files against messages: hold or stamp](files-and-messages.md)
- [Making the working directory behave as a local one](files-as-on-a-local-disk.md)
- [Stopping file calls that bypass the shim](files-guard.md)
- [File changes in a wide job](files-in-wide-jobs.md)
- [Many files: listing, removing, memory and pinned chunks](files-many.md)
- [The pause at a cut: catch up before parking](files-pause.md)
- [Small writes and small files](files-speed.md)
- [Five kinds of file traffic that went through one thread](traffic-in-files.md)
- [Many files: a proxy's memory, a restore, and the limit](idle-files.md)
- [Making the loader take the library that the proxy chose](libraries-by-name.md)
- [One library search for all of a node's ranks](library-searches.md)
- [Closing the ways in which a missing file passed as absent](nothing-passes-as-absent.md)
- [A secret with an ordinary name goes with the job](secrets-with-ordinary-names.md)
- [Commands and data that did not travel](sites-commands.md)
- [When a site's file or listing may stand in](sites-files.md)
- [Showing a job the submitter's paths](submitters-paths.md)
- [Showing a job the submitter's software where it was](submitters-view.md)
- [Unchanged inputs are not read again](unchanged-inputs.md)
- [What goes with a job: software and environment variables](what-travels.md)

## Scripts, chains, fetching and delivery

- [Cells and standard input: one rule in place of reading scripts](cells-and-standard-input.md)
- [Cycles of 300 members with 256 files each](cycles-of-many-files.md)
- [What a delivery believes, and what it keeps for others](delivery-records-and-seals.md)
- [Delivering output, and dropping it from the stores](delivery.md)
- [The submitted directory only moves forwards](directory-moves-forwards.md)
- [A fetch at 10 Gbit/s](fetch-speed.md)
- [Fetching a job more than once](fetching-again.md)
- [A fetch merges rows on proof, and otherwise asks](fetching-rows.md)
- [Following checkpoints, and `--writes`](following-checkpoints.md)
- [What an id means, and how a chain ends](ids-and-ends-of-chains.md)
- [A script in a centre's usual layout](usual-layout.md)
- [The launchers' flags](launcher-flags.md)
- [Merging the changes of followed jobs](merging-followed-jobs.md)
- [One job's outputs as another's inputs](outputs-as-inputs.md)
- [The queue around a batch script](queue-around-a-script.md)
- [A queue's variables: true where they can be](queue-variables.md)
- [The same script gives the same job, whoever submits it](same-job-whoever-submits.md)
- [Sizes that a script leaves to its centre](sizes-left-to-the-centre.md)
- [Failing a job that used a stale version](stale-versions.md)
- [Steps, and a stand-in for `srun`](steps.md)
- [What a listing was for](what-a-listing-was-for.md)
- [Who gives the success text](who-gives-the-success-text.md)
- [Whose changes a directory has had](whose-changes-a-directory-has.md)
- [Workflow tools](workflow-tools.md)

## Measurements

- [The baseline](baseline.md)
- [What the fixes since `1d6c495b` cost](cost-of-recording-facts.md)
- [What removing the guesses costs](cost-of-removing-guesses.md)
- [The waits around a start, and what an idle proxy costs](waits-around-a-start.md)
- [Where the real ensemble loses its seconds](lost-seconds.md)
- [Measuring again on an idle machine](measurements.md)
- [The main job on separate machines](wide-ensemble.md)
- [Fitting the simulator to the runs on separate machines](true-simulator.md)

## Tests, upgrades and operation

- [Tests that changed since 7f5d46f](changed-tests.md)
- [Is every decoder fuzzed, and every known fault a test?](decoders-and-known-faults.md)
- [The excuses in the fault tests](excuses-in-fault-tests.md)
- [The last check of the promises](final-promise-check.md)
- [What a first use found](first-use.md)
- [Generating the layouts that C and Python share](generated-layouts.md)
- [What became of each bug that was admitted or suspected at 1d6c495b](known-rows.md)
- [How the lab is built](lab-design.md)
- [Leads that have no case](leads-after-the-fixes.md)
- [Leads about the clients and the job's software](leads-clients.md)
- [Leads in the daemons](leads-daemons.md)
- [Leads about the working directory](leads-files.md)
- [Leads on the operator's tools](leads-operators.md)
- [Leads on processes](leads-processes.md)
- [Old programs are refused, and old data is not](old-programs.md)
- [The 51 places where a page weakened a promise or contradicted another](pages-that-disagreed.md)
- [Checking the promises from outside](promise-check.md)
- [Checking the promises on the rebuilt path of checkpoints](proof-of-the-new-paths.md)
- [Checking the promises since `0368fccc`](proof-since-1f2d0dd5.md)
- [Checking the promises since `18528a26`](proof-since-18528a26.md)
- [Revoking one credential](revocation.md)
- [Changing a deployment safely](safe-changes.md)
- [A CI that is quick and does not fail by chance](steady-ci.md)

## Folders

| Folder | Holds |
|---|---|
| [`alternatives/`](alternatives/) | The code of designs that lost |
| [`bugs/`](bugs/) | One file for each bug, open or fixed |
| [`changed-tests/`](changed-tests/) | Why fault tests changed, and what a second reader made of it |
| [`figures/`](figures/) | The runs behind earlier figures |
| [`mechanisms/`](mechanisms/) | An account of each part, which predates the present path of bulk data |
