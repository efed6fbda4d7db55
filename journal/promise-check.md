# Checking the promises from outside

The deterministic simulation checks the control plane against models, and each part's tests were written with that part. Neither
would notice a wrong belief that two parts share. So this check was written from the design and the manual, apart from the code,
and it believes nothing that the product says about itself.

## What is promised

The five promises, with their edges, and what the manual adds. "Checker" means `tests/promises/checker.py` judges it on every record.

| Promise | Judged by |
|---|---|
| An acknowledged job is never lost, and ends; its inputs are at two sites; one key makes one job | Checker |
| `status` never goes back, through any failover | Checker |
| Losing a pilot is never the program's failure, and uses no retry | Checker: jobs have no retries, and may fail only if a rank noted that it exits 3 |
| A cancel and a completion agree on who won, and leave no rank | Checker |
| All ranks start or none; one live incarnation; no old message; never split | Checker |
| Exactly once and in order, on every path; what is in flight at a cut is delivered once | Checker |
| Durable at two sites; resume from the newest; output committed once; lost copies are rebuilt | Checker |
| Files and stdout roll back with memory; `before` and `after` run once; a script's steps are not repeated | Checker, against stock `mpiexec` |
| A change to a file is seen by whoever gets a later message | Checker: ranks fold a shared file into their state |
| Reductions do not depend on placement or restarts | Checker, against the same job run before any fault |
| The queue's signals never reach the program; live output repeats no line | Checker |
| Any node may return with an empty or older disk; a cold start loses nothing; clock steps change nothing | Checker, under those faults |
| No single point of failure; the loss of a daemon restarts no job; failover takes under 5 s | The `lasting` and `failover` campaigns |
| Locks exclude across nodes and restarts; racing creations and renames have one winner; appends are atomic; ranges of one file are right, and seen through a third rank | `sharer.c`, which notes a wrong sight where no restart erases it |
| MPI-IO, windows, a pending collective, a second thread, a child and spawned processes survive a cut; pids, inodes, the monotonic clock, stdin, an unlinked file and `$TMPDIR` go on rightly | `sharer.c` |
| An array is acknowledged whole; a failing job gets all its retries | Checker |
| What is fetched from a running, failed or cancelled job is part of a true run | Checker: logs are prefixes of stock `mpiexec`'s |
| Data is fsynced; leases hold between unrelated clocks; a revoked person stays out; a removed job leaves nothing | Checker, on separate machines |
| A cancel keeps the files and output as they stood; `checkpoint` and `hold` answer only once all work so far counts | Checker, in `steered`: ranks note each step that they print, and the next fetch must have every step from before the request |
| A held job stays still until it is released | Checker, in `steered` |
| A job that needs another starts after it, gets its bytes, and fails if it fails | Checker, in `steered` |
| A fetch is never older than the one before; repeated fetches into one directory give what one does, and no `.yours` | Checker. That they send only what is lacking, patterns, and the rules for the submitted directory: `tests/client/test_fetching.py`, `tests/cli/test_paths*.py` |
| Under a quota the newest checkpoint never goes, and jobs still end | Checker, in `steered` with even seeds. That a server stays below its quota is not judged here. |
| A read error deletes nothing; silent damage never reaches a job or a user, and is repaired | Checker, in `disks`, and in `steered` with odd seeds |
| A checkpoint in packs is whole when it counts, and after its packs are thinned | Checker: the lab's two clusters write packs. That they outlast a power loss: on separate machines, where a host is also a node |
| A checkpoint that stores only changed pages restores all of them | Checker: `chatter.c` rewrites, zeroes and discards a few pages a step, and folds every page into its output |
| Ranks that are filled before a move counts never run unless it does | Checker, by the rules for 2, 4 and 5, under drains and wall limits. It cannot see that ranks were filled early, only that one ran. |
| Collectives give the same bits on every placement, and integers as under `mpiexec`, with MPICH and with Open MPI 4 | Checker: `collectives.c` against stock `mpiexec`, and against its own undisturbed run |
| With `--checkpoint files`, no torn or mixed set counts, and routinely rewritten files leave no copies | Checker: `restarter.c` |
| A user's signal arrives once; `ls` and `cat` show a true run, and no less than has counted; `rerun`, also from a checkpoint, and after the old job is removed | Checker, in `coupled` |
| Each program of a job has its own cores; the `v` collectives, also on communicators that hear of a move late; timers, thread ids and datagram pairs move | `coupler.c`. It sees its cores only in `OMP_NUM_THREADS`. That memory is held to a program's own limit: `tests/end_to_end/test_program_sizes.py` |
| A link and its target are one file; a static program reads what another node wrote | `coupler.c`. Go programs: only `tests/files/` and `tests/end_to_end/` |
| A site's word rests on a hash that is at most a lease old; packs at the receiving site are whole | Checker: the auditor's excuse for silent damage is that lease and no more |
| Copies ahead of a move, urgency and pacing in gateways, and the short file paths change no result | Checker: all are on in every campaign. That they are faster or fair: `tests/store/`, `tests/net/` and the benchmarks |
| `max_time`; array limits; `usage`; templates | Not under random faults: `tests/cli/`, `tests/coordinator/test_controls.py`, `tests/end_to_end/test_looking.py` |
| Absolute paths are the submitter's; software travels, or the job fails and names what did not; other kernel state moves or is refused | Not under random faults: `tests/files/`, `tests/programs/`, `tests/image/`, `tests/end_to_end/` |
| Stored data and checkpointed jobs survive an upgrade | Not under faults: `tests/upgrade/` |
| Fair shares, no hoarding by partial gangs, makespan | Not here, but for `storm` and `lasting`: `tests/scheduler/`, and the simulator |
| Intel MPI and Open MPI 5 | Not under random faults: `tests/other_mpis/` |
| Cray's MPI, real PBS, EC2 and S3; two vendors' processors; 153,600 real ranks; 30 hours | Not checked anywhere |
| With every copy destroyed, the job falls back and says so; one site never poses as two | Not here: the simulation |
| Refusals, limits, users' privacy from each other, `rerun`, bounded memory, sites that really differ in glibc or processor | Not here: each part's tests |

The list was made four times, each time from the design and the manual alone. The rows from "Locks" to "fsynced" came with the second,
those from "A cancel keeps" with the third, and those from "A user's signal" with the fourth, after the features that they name.

## Telling incarnations apart without an epoch

The first plan was to read the epoch from the rank's directory name. It is not there, and it would have been the product's word
anyway. Instead each rank notes its real pid and start time, sees them change after a restore, and so knows its parent process and
how many notes it inherits. Each message carries its sender's process, serial number and time. A message that was sent after its
receiver was born cannot have come out of a checkpoint, so the two are of one gang. If an old epoch's message were delivered, two
gangs would merge, and one rank would appear twice.

| Way out for the notes | Why, or why not |
|---|---|
| stdout, or a file in the working directory | They roll back, which hides just what is looked for. |
| `write` under `TOWLINE_WRITABLE` | Goes through Towline's own library, which waits for the lease. A zombie would be silenced by the thing on trial. |
| A datagram socket | A cut refuses a rank that holds one, and a slow listener would pace the ranks. |
| Raw `open`, `write`, `close` under `TOWLINE_WRITABLE`, with signals blocked | Chosen. No cut can fall inside a note. |

A frozen rank may thaw between a receive's return and its note, and that is no delivery. So a gang counts as live until the
*beginning* of its last receive that returned.

## On separate machines

The lab's machines share one clock and one page cache, which are just what leases and durability must not lean on. Three things had to
change to judge a record from thirteen machines.

| Problem | Options | Chosen |
|---|---|---|
| Each machine's notes are on its own boot clock | Align the clocks with time namespaces; or measure the offsets | Measure, by the quickest of many round trips to the users' machine: within 2 ms. Aligning them would hide a lease that is compared across machines. |
| A site's chunks are on two hosts, and must be read just when they count | An auditor on each host that is itself a client; or one auditor that asks each host for a hash | One auditor. A client on a cut-off host would see nothing count. |
| Faults come from outside, on another clock | Import their list; or record what was felt | Every machine times the silences of all others. |

To see that it has teeth, the stores' `fsync` of chunk files was taken out, and all hosts lost power once. The auditor then found 67 jobs whose
inputs, checkpoint or output had counted and were not whole. With the `fsync` it has found none.

## Broken builds

Six edits, each caught within a minute. A seventh, restoring what was in flight twice, was dropped: MPICH aborts on a repeated
message inside a collective before the program sees one, so the checker reported a failed job rather than a duplicate. Matching
the newest message instead of the oldest breaks promise 3 and nothing else.

## What it found

| Finding | How | Outcome |
|---|---|---|
| One store server that stayed down stopped a job's checkpoints for good. It alone held part of a cut, and every later cut named those chunks without sending them. | The 11th store kill of the failover campaign | Fixed: the next cut is whole. It is a test. |
| The same for final output. The first fix missed a site that had confirmed its copy and then lost a server. | `lasting` | Fixed. It is a test. |
| A job at a site that stayed cut off waited for idle slots, which younger jobs always took first. | `lasting` | Fixed: it queues by its age. |
| One agent with a full disk launched nothing, yet jobs were still placed at its site, and they held slots at the others. Every user stood still. | `lasting`, in 4 of 6 labs | Fixed: it launches anyway. A launch that no node acknowledges now times out. |
| `slow_producer \| towline run` gave rank 0 an empty stdin, and exited 0 | A caveat in the manual | Fixed |
| A variable that only an imported module reads stayed behind, and the program took its default | A caveat | Fixed |
| `run` deleted the only copy of the results if writing them back failed, and overwrote a file that the user had edited meanwhile | Trying a caveat's edges | Fixed |
| `--checkpoint files` without a marker could mix the files of two steps | A caveat | Reworked: six programs that rest mid-set gave no mixed set in 261 checkpoints. It was still a guess, so a marker is now required. |
| A lone coordinator could acknowledge a job that no mirror had | A caveat | Fixed |
| An EC2 worker's user data held the site's credential | A caveat | Fixed |
| A rank uses the `libm` of the site where it starts, so last bits can depend on first placement | A caveat | Fixed: a job brings its glibc, commands and Python |
| A read-only mapping went stale when another node wrote; a raw read could get zeros; inputs outside the directory could differ by site; a named semaphore excluded nobody on another node; a lock wait ignored signals and deadlocks | Caveats | Fixed, or the job fails with the cause |
| An obstacle to checkpoints that first came hours in failed the job; a variable that looked like a secret silently stayed behind | Caveats | Fixed |
| A restored 512-rank job stood still at its last step, and was restarted after 90 s, again and again. Ranks that waited for other nodes' file changes napped for 50 µs each, and 82 of them on 2 cores starved the proxy that had to apply the changes. | The wide member, tried first on machines far too small for it | Fixed: the naps grow. The first guess, polling in `MPI_Finalize`, was a real fault too but not this one; `strace` on a live stall told them apart. |
| On the same machines, a cut failed after two minutes with "it does not answer", although no host was down. A proxy that had been off the processor blamed the store server. | The same | Fixed: cuts wait in full. It is a test. |
| A rank's `sleep 0.04` never ended, and most cuts then timed out. A signal had made the seccomp listener poll as failed, and the event loop never polled it again. | `sharer.c` under `random`, once in 1,260 faults, 15 s after the last | Fixed. The cause was found by reading: 4 labs of 8 minutes that did little but start children between cuts did not bring it back, and nor did real signals. So the cause is likely, not proven; a test injects the broken-off call. |
| A lone coordinator used an epoch twice. Its site was cut off, moved jobs, and then lost every disk, the agents' too, so nobody could tell it of those moves. | Separate machines; in the lab, disks are lost one daemon at a time | Fixed: after a restart its epochs count from the Unix time. It is a test. |
| That fix hung every job on several nodes after such a restart. The files' stamps were the epoch shifted left by 40 bits, and overflowed. | The check after the last fix: all 3 labs that had a lone coordinator, and none of the other 9 | Fixed. All tests of files now run at an epoch of four billion. |

The wrong guess: that breaches would come from many overlapping faults. About 5,700 of those found none, because each is healed
within 16 s, and healing hides whatever merely waits for it. The first real hole showed where a single fault was left alone. The
`lasting` campaign was added for that, and found three more in its first 170 faults. None gave a wrong answer; all were hangs.

The second wrong guess: that separate machines would mostly find missing `fsync` calls. They found none. They found what the lab's faults
never combine, a whole site cut off and then wiped, and what its machines never are, slow. And a one-line fix in the last half hour broke more than
it mended, which only the repeated check showed. Those checks were of commit `1625e97`.

The storm as first written hit almost nothing. With the limits known, Towline had left 74 of 80 pilots before they came. That is
the product working, but it tests no zombie, so by default the limits now come unannounced.

## The third check: steering, packs and silent damage

Read critically, the checker had three holes. It took an empty fetch for a right one, since nothing is a prefix of everything. Its damage under
a running server changed the first byte of a file and its time, which is neither silent nor reaches most of a pack. And no user of it called
anything new. The `steered` campaign closes these.

The first pass was of `340eefd` and `d657027`, on 8-core virtual machines: 6,000 and 3,000 seeds of the simulation, 60 labs, and one campaign
on 13 machines with four power losses of all hosts. No job was lost and no completed job had a wrong byte.

| Finding | How | Outcome |
|---|---|---|
| A sweep that was sent twice made lasting chunks look recent, and the next sweep deleted data that a job needed. | Seed 770883 of the simulation, 1 in 6,000 | Fixed. It is a test. |
| With `--checkpoint files`, a restart file that the program overwrites at every set came back with a `.before-restart-N` copy for each restart. Only two checkpoints of one incarnation counted as a sign that it was routine. | `random` and `disks`, in 5 of 40 labs | Fixed: two rewrites in one incarnation count too. One that no incarnation rewrites twice still leaves a copy. |
| `checkpoint` answered as soon as the ranks had exited, while the output had yet to count. The next fetch had 27 of 81 steps. | `steered`, in 6 of 20 labs | Fixed |
| `hold` answered before its cut counted, if the scheduler moved the job meanwhile. | `steered`, in 3 of 20 labs; one was traced | Fixed: it waits. The ranks may still be stopped before the count, and the manual now says so. |
| The lab ignored a trace's quota. | Looking for the campaign's quota in the logs, and finding none | Fixed |
| After silent damage, new checkpoints reuse the damaged chunks and count, though only one site has them whole. The scrub found the damage 2 to 4 minutes later, at a 4 s lease. | `steered` | Stays, as `docs/storage.md` says: a chunk that was hashed in the last 6 hours is trusted. It is the one known way in which something counts with a single sound copy. |

The wrong guess: about 17 reports that a checkpoint had counted while it was whole at one site looked like the worst possible breach. Those that
were read lacked the site that had written packs, with no fault there. The auditor had copied the index, and the server had then moved the chunks out of a thin pack and
deleted it. Looking again after any miss would have hidden a copy that really comes late. So the auditor looks again only for a chunk that the
*first* index had, in a pack that has since gone, and counts how often. The 28 labs after that followed a chunk 4 times, and reported no such breach.

### The repeat, at `81ba66a`

The counts are [at the end](#the-figures-of-earlier-passes).

| Finding | Outcome |
|---|---|
| `checkpoint` still reported success if the job restarted from an older checkpoint meanwhile. No fault was needed: quotas were full, and the scheduler moved the job by choice. | Fixed: it fails with the cause. |
| A spanning job was moved 10 times in 42 losses of a daemon, where the first release moved it never. Several moves stood still for 12 s. A first fix, for a site with no writable store, changed nothing: one of two servers was down. | Fixed: a slowdown that was measured during the outage had been compared with another span's estimate. The judge reported no breach here; only the count of processes showed it. |
| The simulation's checker read the index of a wiped disk (13 seeds of 9,000). It also missed that a chunk was destroyed, when faults took every copy that counts and a cached one was collected later (2 seeds). | Both mended. The second excuse needs a fault at every holder, and the 40 broken builds are still caught. In both seeds the cached chunks might have saved the data; that is not promised. |
| Five more roots were "whole at one site", in two looks. All lacked a chunk other than the root, at a site with packs. | `Path.glob` raises when a directory goes away under it, and the auditor took that for a wiped disk and kept half a listing. The mechanism was reproduced, but those two looks cannot be repeated. So some of the 17 earlier reports may have had this cause too. The fourth check saw it happen. |

The checker's rules were changed after a report three times: twice for the auditor, and once to owe no work to a request during which the
program itself failed. A model that had not written the changes has [reviewed all three](changed-tests.md#the-checkers-rules), and narrowed two. Since a request can now be refused, only its last try is judged.

### Tests that their authors changed

| Changed test | Verdict |
|---|---|
| A root that is lost for good now keeps what it may have named | The rule was reversed on purpose. Stricter: newer garbage must still go, also after a restart. |
| A store wiped while it runs: the verdict is waited for | As strict. Until then it must give none. |
| Fifty expiries: a longer job, and a bound of 1.25 for 1.4 | Stricter. |
| Random file programs: links in `$TMPDIR` stay within one rank's names | As strict. The old ones let two ranks race, which may end either way on any disk. |
| Random file operations at three sites: replaced by random programs | As strict: fewer restarts for each seed, but four seeds, and nodes are killed. |
| Reading ahead: a copy is now ordered | Weaker alone, since it no longer shows that the next node read anything. The tests of early launches do. |
| Simulation: no garbage is looked for once a needed manifest has vanished; any quota excuses the loss of an older checkpoint | Weaker than the manual. Both excuses were narrowed. |
| The shown slowdown against the program's own: now a benchmark | Weaker, though it was timed. No test now checks what real ranks report. |
| The broken build that matches the newest message; the tests' hold file; the tutorial's wording | As strict. |
| etcd's calls and the wall clock: the stop is waited for | As strict. |
| The Slurm cluster has SMT, counts memory, and accepts any job | Stricter. |

## The fourth check: coupled models, and packs without power

No campaign had a user's signal, `rerun`, `ls`, `cat`, a link, a static program, two programs in one job, a timer, or more than 12 ranks.
`coupled` has them all. Only the simulation had cut the power under a node's packs, since separate machines share no file system. Two ways to
close that were weighed: the lab's recorder of `fsync` calls around each pilot, or a machine that is both host and node. The second took 20 lines and
loses real page caches. It is a weak test of a missing `fsync`, because direct writes outlast these machines' power loss, and it was not tried with a broken build.

The excuse for damage used to begin a lease before the third checkpoint back. Ranks now note how much they have printed, so it begins a lease before the
last step that the root holds. That narrows the excuse for a destroyed disk too. A build whose stores trust hashes of any age up to 6 hours was
run once under `steered` (seed 9025), and was caught. Two builds that drop or repeat a user's signal are tests.

The first pass was of `c976df6`: 4 labs of `random`, 4 of `disks`, the storm, the failovers, 2,500 seeds of the simulation, and a few commits
later 2 labs of `steered` and a campaign on 13 machines with four power losses of all hosts. None reported a breach. Nor did 6 labs of `lasting`, 5 of
`coupled`, one each of `random` and `steered`, and a second campaign on the machines, all from `f29f55e` on. Four more labs of `steered` do not count: Open MPI lacked a
library on those machines, and its 39 jobs failed in `MPI_Init`.

| Finding | How | Outcome |
|---|---|---|
| A rank that started a static program failed the job if any variable held a path that had not travelled, though nothing opened it. Replacing the paths in the program's environment asked the proxy as if the program had looked. | `coupled`: every job of its first four labs, with no fault needed | Fixed in `37bfc93`. The short campaign sets such a variable. |
| `run` rescued no files of a job that filled the disk before it was seen to run. | A `sleep 2` that had been put into the test | Fixed in `f29f55e`, and the test has no sleep. |
| A job that had slots claimed for a move when its site was cut off was never restarted, and kept those slots. The scheduler left a job with a claim to its move, and the move's cut could not come. | `lasting`, seed 8078, in 1 of 4 runs on today's code; then four events on a scheduler alone | Fixed in `851156e`. It is a test. |
| The broken build whose lease never ends went uncaught once. The queue killed the old ranks 0.06 s before the new ones started, so no job ran split. | The test, on a quiet machine | The scene was a race. The queue is now down as well, and the verdict that is required is the same. |
| The new rule held a rerun to have had no signal, though its checkpoint came after two. | `coupled`, seed 9044 | The checker's mistake. A rerun may now hold each of the old job's signals once. |

### The final pass, at `9c2ae3c`

The counts are in `docs/performance/`. The 25 labs, the storm, the failovers and 7,000 seeds reported nothing. The two campaigns on separate machines
found the worst fault of the day, once each: an Open MPI job failed in `MPI_Init`, because a component was "not found".

The wrong guess was that a file which could not be fetched had passed as absent. The record showed a first checkpoint inside `MPI_Init`: in one case a frozen store
had probably held the ranks there. So jobs were held at a random moment of their first second, and released onto fresh nodes. Their stderr named the cause:
`libz.so.1: undefined symbol: mca_mtl_ofi_component`. The loader takes a file for one that it has loaded if their device and inode numbers are equal,
and after a move it still had the old node's. Any `dlopen` after any move could return another library, and a directed test got a wrong answer with no error.

| Open MPI, cut in its first second and moved | Jobs | Failed |
|---|---|---|
| `9c2ae3c` | 130 | 29 |
| `6871acb`, which clears the stale numbers at a restore | 208 | 0 |

Thousands of restores had not shown it, since the campaigns' programs load nothing after `MPI_Init`, and their first cut usually comes later. No campaign yet
loads libraries late. The checker's author wrote that fix, so it had no independent check. It finds the numbers by searching glibc's private link map, and does nothing if it cannot.
It leaves out `dlmopen`'s other namespaces, a cut between the loader's `fstat` and its storing of the result, and processes that still run the first release's library.

The repeat at `6871acb` had 12 labs, the storm and one campaign on separate machines. The failovers, the lone coordinator's machines and the simulation were not run again.

| Other report | Verdict |
|---|---|
| A person was served after a `revoke` that had reached no daemon. The hosts' lists were one entry short. | Within the manual, but weak: nothing tried again, and a second `revoke` of the name is refused. Since `a1efd9e`, `revoke` with no name tells the daemons again. The campaign's admin does not do that, so it can report this again. |
| In the repeat at `6871acb`, `checkpoint` "kept 32 of 45 steps" (`steered`, seed 9311). | The scheduler had given up a slow span without a cut, 0.12 s before the request. The rule's allowance of 0.3 s is too wide for that. It was left as it is. |

### The five roots that were whole at one site

They were the auditor's mistake, as far as that can be shown without the disks of the time. The old auditor, with one line added to note a listing that
broke off, looked on beside the campaigns as often as it could. After each broken listing the mended one read the same roots.

| Data | Old auditor | Mended auditor |
|---|---|---|
| Stores at rest, while empty directories of packs are made and removed | 13 of 300 listings broke off, and 3 of those gave a report | No report in 300 |
| Seeds 8057 and 8078 in full, twice each at `81ba66a` and twice each on today's code | 7 of about 10,000 listings broke off, all in seed 8078. One of them, on today's code, reported 11 outputs as whole at one site | It found those 11 whole at both sites |

Those 11 came in one look, as the five had come in two. The two seeds also ran in full twice each with no onlooker. In none of the 12 runs did the campaign's own auditor
report a root, though at `81ba66a` that was the old one. One run found the hang above.

### Tests that their authors changed after `2ba5ace`

| Changed test | Verdict |
|---|---|
| The split of `pilot/`, the move of the simulation into `tests/`, and the renames | Names only. The simulation's parts are now handed to the proxy, and are the same ones. |
| Mirrors: every mirror fills before a site's servers are killed | As strict. It is the set-up that waits, and no assertion changed. |
| Seeds: a broken build waits until the last rank differs between two checkpoints | As strict. Without a difference there was nothing to catch. |
| Seeds: the wiped store's first message is looked for from the start | As strict: the same deadline, the same two messages, and holders are judged from the same moment. |
| Seeds: the simulation's checker calls an unstored running job a breach | Stricter. It used to raise `KeyError`. |
| The broken build that copies only manifests follows the new code | As strict: the same call is skipped. |
| A proxy that thaws as it stores: three seeds instead of one | As strict in kind: the broken build must be caught, now in any of the three. |
| Simulation: damage excuses a count only within a lease; no sound copy is struck off; pages, packs at servers, the real start of a server, four new disk faults | Stricter. A lone coordinator's disk is lost at least as often as before. |
| Lab campaigns: silent damage is excused for a lease; early launches and reused chunks must occur | Stricter. |
| The story's sizes of checkpoints | Weaker: a build that reported 0 for all but the first passed. Strict again in `8505fb3`. |
| A full temporary disk: the job first slept for 2 s | Weaker, and it hid a loss. Strict again in `f29f55e`. |
| Stores: 40 MiB may be stored as under 41 | Looser by the packs' tables. A second copy of a chunk of 1 MiB or more still fails it. |
| Stores: a copy that is called off is measured in bytes sent, not in files; `packs` means those of nodes | As strict. |
| Stores: after its index is lost, a bucket's stored bytes equal the bucket's own size, not the root's | Slightly weaker. Packs hold tables and unused chunks, but now nothing bounds what a repair leaves in the bucket until the job is removed. Bounded again in `9090e53`. |
| Images: the copy in a buffer that is then allocated starts at 0, not after a hole | Narrower. Allocation now starts at the bytes in use, so it would leave such a hole unallocated. That costs time, and no contents. |
| etcd within 2 GiB instead of 4; the tutorial under Slurm's defaults; one more call in the test of windows; the ocean under every MPI | Stricter. |
| Scheduler: a job is submitted 6 s earlier, and cuts cost no pause, around a reservation; a rival puts 11 of 18 members at the slow site, not 12 | As strict: still exact, and fitted to the simulator's new costs. |
| Scheduler: an eighth of a job's time may stay uncopied, not a tenth | Follows a looser default, which `docs/scheduling.md` states. |
| Scheduler: periodic copies are booked one by one; the wait for a site's own slots also for a pool, at a higher risk elsewhere | Stricter; as strict. |
| The model of collectives matches messages by their number, and lets a `v` block be shorter than its room | Follows the product. Results are still compared word by word. |
| Timers tied to a thread or to processor time, two sanitizers, and static programs' own paths are no longer refused | Each now has a test that it works, and what is still refused has one too. |
| Cycles: the first forecast is preempted while the rest is still being submitted | As strict: the same faults and bytes, and the script must still exit 0. |
| A hidden cache is `pip`'s, not any tool's; Perl travels | Follow stricter behaviour. |

## Changes to other fault tests

Each test that was changed after it failed was read again here, and tried on a copy where that could decide.

| Change | Verdict |
|---|---|
| Store churn: spanning and uncounted cuts | Stricter. |
| Proxy churn: the leak check | Stricter, but for sockets: at most 40, where it was 40 more. |
| Simulation: a batch job ends with its processes | True to real queues. Without it 1 of 3,200 seeds waits for a pilot that holds a node and runs nothing. |
| Simulation: agents dial no frozen leader; "destroyed" is judged at the fault | As strict. |
| Simulation: cuts that build on a destroyed manifest are excused | Weaker: the loss of any one copy excused them. Now only the loss of the last. |
| The pin test waited 240 s instead of 130 | Weaker. Now 120, which showed that one slow collection put off the next for too long. |
| Fifty expiries got 6,000 s more | Weaker, and needless. Undone. |
| Lab faults: the job is held until the last fault | Stricter. |
| Lab faults: a wiped site may cost one restart | No longer justified, since a later cut now writes everything again: 20 wipes of a running job's site restarted it 0 times. Strict again, and the one case that still restarted a job, a wipe that took two cuts, is fixed. |
| Cuts in `MPI_Init`: gates instead of sleeps | As strict. |
| "Reads with no lease": a directed test instead of 400 seeds | As strict, and no longer luck. |
| An agent with a full disk launches | The old test demanded the hang. The order of write and launch is still checked. |
| Files: the test's relay hangs up; messages never overtake files | As strict. |
| File formats: a gate after the program | Weaker on a slow machine, where the cuts may find the program ended. The gates are now inside the programs. |
| Restart sets: both ranks start at the same step | As strict. Its second cause was a real bug, and is fixed. |
| Unordered file operations: link counts are compared for regular files only | A new test, so nothing was loosened. It passes over hard links to a symbolic link, which the output turns into separate links with the same target, as `docs/files.md` says. |
| The checker no longer fetches a job that its user is removing | As strict: the job was fetched and judged before its removal began. |
| Restart sets: markers replace lulls | Weaker at first, since three cuts could return one capture. It now needs three different steps. |
| Simulation: real proxies and stores replace the models | As strict, but for the day-long job, whose lease was stretched: it spans 150 leases, not thousands. |
| Simulation: destroying a copy restarts its server; slower messages; either true text for a full store | As strict, or harsher. |
| Leases: a lifeline replaces probes; mirrors: the term is proven before a site is killed | As strict. The firewall test is stricter. |
| A changed input too large to travel; an obstacle that stays | Stricter; the same. |
| Simulation: a run is not over while an acknowledged job is missing; a proxy is frozen before its first write; the next epoch lies just above the floor | Stricter; stricter; as strict. |
| The lab's clock step: etcd's log line is waited for | As strict. |
| Silent store servers: promptness is asked of uploads, no longer of cuts | Narrower, and rightly: promptness in cuts was the bug above. |

The checker made mistakes of its own, and their mending went to someone else for review in turn.

| Mistake | Mended by |
|---|---|
| It took a launch that the scheduler called off for a partial gang. | Requiring the job to be placed whole and then stopped, and its ranks dead in 2 s with no message. The first attempt asked only for their death, which the review found weaker. |
| It could go on fetching a job that its user had just removed. | Waiting until the removal is seen. |
| It took the release of an idle pilot for a fault, and so once missed a broken build. | Counting only real faults. |
| The small storm came before the first checkpoint, so nothing could be restored. | Checkpoints every 5 s. The full storm keeps the default. |
| The failover campaign outlasted its pilots, and counted the planned move as a restart. | A longer wall limit. |
| It took a restored gang that was cut again within 0.2 s for a partial one, twice in one storm. The 9 silent ranks were alive in its own census, but had not yet made a note. | Excusing a restored rank if a whole gang later resumes from it. The same record was judged again. The review notes that half a gang whose next cut reused the others' old images would pass this rule, and meet only those on messages and output. It was then narrowed: the gang must also be gone in 2 s, or the census must show enough ranks that no note names. |
| It called a job of one rank split, when that thawed after its lease and got four messages from itself. Those never leave MPICH, and the rank stopped at its next write. | Giving those jobs two ranks, on the wrong guess that only a world of one does that. The same then befell a rank in a job of ten. A breakpoint showed that no message to oneself enters Towline, so the rule now leaves those out. |
| It held a lone coordinator to never showing fewer incarnations, which the manual allows after it loses its disk. | Excusing just that, and adding the rule that no epoch is used twice. The same record still fails by the new rule. |
| It reported ranks alive on a destroyed machine, from that machine's last heartbeat. | Counting only machines that are still heard. The campaign has not been run again with that. |
| The build that counts one copy was no longer caught: a lone coordinator now withholds what no second site has recorded. | Staging it under three coordinators. |

## The figures of earlier passes

These are the three pages of `docs/performance/` as they stood before the fourth check.

### Under faults

[testing.md](../docs/testing.md) describes the campaigns and the checker. All ran on virtual machines (AMD EPYC), each once, at commit `81ba66a`
unless a row names another. No job was lost, and no completed job had a wrong byte. Jobs that did not complete were cancelled, were told
to fail, or needed such a job.

#### In the lab

Tier: real processes. Each machine had 8 cores and up to two labs. The lease was 4 s, or 8 s in the storm.

| `python -m benchmarks.faults` | Faults | Jobs completed | Ranks restored | Messages judged | Checkpoints read from disk | Reports |
|---|---|---|---|---|---|---|
| `random DIR --seed 8052 --labs 12 --faults 80` | 960 | 449 | 1,336 | 665,829 | 1,260 | 2 |
| `random DIR --seed 8200 --labs 2 --faults 80`, at `12e375b` | 160 | 78 | 315 | 120,752 | 264 | 0 |
| `disks DIR --seed 8064 --labs 4 --faults 60` | 240 | 123 | 212 | 169,242 | 302 | 0 |
| `random DIR --seed 8300 --labs 1` and `disks DIR --seed 8301 --labs 2`, with `--faults 35`, at `b61b85d` | 105 | 73 | 196 | 105,332 | 212 | 0 |
| `steered DIR --seed 8068 --labs 8 --faults 16`, and `--seed 7152 --labs 2` | 180 | 215 | 1,598 | 494,639 | 807 | 2 |
| `lasting DIR --seed 8078 --labs 2 --faults 8` | 16 | 164 | 429 | 232,206 | 748 | 3 |
| `storm DIR --seed 8080` | 80 pilots in 60 s | 30 of 30 | 313 | 211,389 | 113 | 0 |

The steered labs had 130 requests to checkpoint, 138 to hold and 29 to cancel, of which 85, 45 and 16 could be held to keeping all work. They
also had 75 jobs on Open MPI, 73 that waited for another, and 20 rounds of silent damage.

| Seed | Report | Cause |
|---|---|---|
| 8074 | `checkpoint` answered, and 7 steps were not kept | **A breach.** Under a full quota the job moved and resumed from an older checkpoint. Since `e08b3d3` the command fails in that case. |
| 7153 | `hold` did not keep 14 steps | The judge's mistake: the program had failed, as told, during the hold. The mended judge passes the same record. |
| 8057, 8078 | Five roots, in two looks at the disks, were whole at one site only | Likely the auditor's mistake, and not proven: its listing of files broke off if a directory of packs was removed meanwhile. That is mended. |

At `4a2175a` seed 8074 was run again, and so were the first 60 faults of 8057 and the first 4 of 8078, with no report. A seed does not fix the
timing, so that shows little: 8074 did not meet the same case again.

#### On separate machines

Tier: real processes. Each of three sites had two hosts and two nodes of 2 cores, with round trips of 16, 24 and 30 ms through software
tunnels. The lease was 5 s. All hosts lost power four times, and one site came back once with empty disks and once with older ones; it was
the lone coordinator's. All nodes lost power once. A site was cut off, one was frozen, and one was cut off one way.

| `python -m benchmarks.machines users HOME DIR --seconds 380 --users 2 --hasty 3` | Three coordinators: `--seed 8101` | A lone one: `--seed 8102` |
|---|---|---|
| Kills, freezes, queue signals and clock steps on single machines | 72 | 73 |
| Jobs completed; ranks restored | 152; 332 | 177; 188 |
| Messages judged; checkpoints read from disk | 116,761; 259 | 121,789; 240 |
| The closest that all hosts' power loss came after an acknowledgement; a checkpoint; an output | 0.81; 0.94; 0.97 s | 2.0; 0.12; 1.0 s |
| Reports | 0 | 0 |

#### In the simulation

Tier: simulated. `python -m tests.simulation --first 1000000 --seeds 6000`, and `--first 1010000 --seeds 3000` at `12e375b`:
144,000 faults and 27,000 jobs. Of the 9,000 seeds, 15 failed through two mistakes of the simulation's own checker, and pass since `dde6dd2`.
At `b61b85d`, all of `--first 1020000 --seeds 1500` pass.

#### Losing a daemon

`python -m benchmarks.faults failover DIR`, at `12e375b`: the default time-outs, and a job of 7 ranks at one site that checkpoints every 2 s.
**None of the 42 losses restarted it,** and no rank stood still for more than an undisturbed one does, about 0.2 s. Times are in seconds, from the
least to the most of 6 losses, or of 3 for the leader.

| Lost | How | A submission is acknowledged | Two more checkpoints count |
|---|---|---|---|
| Leader | Killed | 2.2 to 2.7 | 5.3 to 5.9 |
| | Host vanishes | 1.7 to 2.0 | 4.7 to 5.0 |
| Agent | Killed | 0.7 to 1.0 | 3.6 to 3.7 |
| | Host vanishes | 0.7 to 1.0 | 17 |
| Gateway | Killed | 0.9 to 1.1 | 3.5 to 4.7 |
| | Host vanishes | 2.0 to 2.4 | 2.6 to 5.5 |
| Store server | Killed | 0.8 to 1.1 | 3.4 to 3.7 |
| | Host vanishes | 2.9 to 5.1 | 12 to 20 |

The leader's failover meets its target of 5 s. A cut waits half a lease for a store server that has vanished without a word, since to
give up on one that is only slow would cost more.

With `--spanning`, for two of its three rounds and at `4a2175a`, none of 28 losses restarted or moved the job. Ranks stood still for 1.5 to 1.8 s when
a gateway's host vanished, and otherwise for at most 0.3 s.

### On separate machines

Tier: real processes. Three sites of virtual machines (AMD EPYC), with round trips of 16, 24 and 30 ms between them. Traffic passed
through software tunnels that use the machines' own cores, and such machines differ in speed by up to a factor of two. Nodes started
their own pilots, which the `command` provider listed, so no real queue took part. Each case was run once.
The figures were last measured before `e28670a`.

#### The promises under faults

[testing.md](../docs/testing.md#on-separate-machines) describes the set-up. Each site had two hosts and two compute nodes of 2 cores and 4 slots,
and the lease was 5 s. A power loss kills every process and drops whatever was not fsynced. Commit `1625e97`.

| `python -m benchmarks.machines users HOME DIR` | Three coordinators: `--seed 7 --seconds 370 --users 2 --hasty 7` | A lone one: `--seed 5 --seconds 330` |
|---|---|---|
| Faults from outside | All hosts lost power 5 times: once with the nodes, once one site came back empty, and once with older disks. A site was frozen, and one cut off one way. Last, a site was cut off and its four machines destroyed for good. | The coordinator's site was cut off and then lost its disks, 3 times. Its host alone did once, while one link was cut. All hosts lost power once. |
| Kills, freezes, queue signals and clock steps on single machines | 41 | 58 |
| Jobs completed; ranks restored | 347; 208 | 126; 222 |
| Messages judged; checkpoints read from disk | 82,449; 435 | 98,559; 286 |
| Credentials revoked | 26 | 25 |
| The closest that all hosts' power loss came after an acknowledgement; a checkpoint; an output | 0.82; 0.07; 0.19 s | 4.0; 0.21; 0.05 s |
| Breaches | 0 | 0 |

The other jobs were cancelled, or told to fail. After the site was destroyed, every job ended, and each output that was still kept was whole
at both other sites and was fetched right. In that run the checker also reported ranks alive on a destroyed node, which was its own mistake:
it read that node's last heartbeat.

#### One member of 512 ranks, over all three sites

Each site had one 8-core host for a coordinator replica, its agent, a gateway and a store server, and three 8-core nodes with 64 slots
each. The time-outs were the defaults. Commit `014da13`.

```sh
python -m benchmarks.wide_member HOME ./ocean    # 16384 x 2048 cells, 600 steps, a checkpoint every 20 s
```

All nine compute nodes lost power, over 4 s, while the second checkpoint was being copied. The stores finished that copy, and the job
resumed from it on new pilots. Its stdout equals stock `mpiexec`'s on 4 ranks, and its 1,025 files equal those of an uninterrupted run.

| Step | Time |
|---|---|
| Placed, to all ranks running | 0.8 to 1.7 s |
| A step, with three exchanges of 131 KB and a 40 ms sleep | 91 to 106 ms between cuts; 118 ms on average with them |
| All ranks running, to the first checkpoint durable at two sites, at an interval of 20 s | 31 to 32 s |
| The first broken connection, to placed again | 18 s |
| Placed again, to all ranks restored | 8 s |
| The whole run: uninterrupted; killed | 78 s; 112 s |

What limits it there:

- **A step is bound by the WAN.** Its three exchanges come one after another, so the floor is 76 ms over the 24 ms link, and 85 over the
  30 ms one. The compute nodes were 30 to 57% busy.
- **A checkpoint costs about 4 s of run time, and needs 12 s to count.** Copies and halos share one tunnel and one gateway at each site.
  The host that was watched was at most 60% busy. Twice the job read `paused` for 1 to 2 s during a copy.
- **The restart waits out the lease.** A node that loses power cannot prove that its ranks are dead.

### The deterministic simulation

Tier: simulated. [simulation.md](mechanisms/simulation.md) says what is real in it.
The figures were last measured before `e28670a`.

```sh
python -m tests.simulation --first FIRST --seeds COUNT --processes 8   # ranges can run on separate machines
```

| Seeds | Commit | Steps | Faults drawn | Jobs | Incarnations | Breaches |
|---|---|---|---|---|---|---|
| 0 to 100,029 | `014da13` | 1.63 billion | 1.58 million | 299,779 | 547,417 | 0 |

One seed, 81867, ended early: two proxies of a requeued pilot both took one launch. A proxy now refuses a launch that is not for its
own address, and that seed passes. The run took 16 core-hours on seven 8-core virtual machines (AMD EPYC). A fault that finds no victim
is counted too.
