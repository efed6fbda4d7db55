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
| Data is fsynced | Not here: the lab has one page cache. See `docs/performance/machines.md`. |
| With every copy destroyed, the job falls back and says so; one site never poses as two; garbage goes | Not here: the simulation |
| Refusals, limits, credentials, bounded memory | Not here: each part's tests |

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
| One agent with a full disk launched nothing, yet jobs were still placed at its site, and they held slots at the others. Every user stood still. | `lasting`, in 4 of 6 labs | Fixed: it launches anyway. Nothing yet times out a launch that no node acknowledges. |
| `slow_producer \| towline run` gave rank 0 an empty stdin, and exited 0 | A caveat in the manual | Fixed |
| A variable that only an imported module reads stayed behind, and the program took its default | A caveat | Fixed |
| `run` deleted the only copy of the results if writing them back failed, and overwrote a file that the user had edited meanwhile | Trying a caveat's edges | Fixed |
| `--checkpoint files` without a marker could mix the files of two steps | A caveat | Reworked: six programs that rest mid-set gave no mixed set in 261 checkpoints. It stays a guess, with the limits in `docs/proxy.md`. |
| A lone coordinator could acknowledge a job that no mirror had | A caveat | Fixed |
| An EC2 worker's user data held the site's credential | A caveat | Fixed |
| A rank uses the `libm` of the site where it starts, so last bits can depend on first placement | A caveat | Open, and stated in `docs/unchanged.md` |

The wrong guess: that breaches would come from many overlapping faults. About 5,700 of those found none, because each is healed
within 16 s, and healing hides whatever merely waits for it. The first real hole showed where a single fault was left alone. The
`lasting` campaign was added for that, and found three more in its first 170 faults. None gave a wrong answer; all were hangs.

The storm as first written hit almost nothing. With the limits known, Towline had left 74 of 80 pilots before they came. That is
the product working, but it tests no zombie, so by default the limits now come unannounced.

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
| Lab faults: a wiped site may cost one restart | Looser in that one case, which nothing promised. |
| Cuts in `MPI_Init`: gates instead of sleeps | As strict. |
| "Reads with no lease": a directed test instead of 400 seeds | As strict, and no longer luck. |
| An agent with a full disk launches | The old test demanded the hang. The order of write and launch is still checked. |
| Files: the test's relay hangs up; messages never overtake files | As strict. |
| File formats: a gate after the program | Weaker on a slow machine, where the cuts may find the program ended. The gates are now inside the programs. |
| Restart sets: both ranks start at the same step | As strict. Its second cause was a real bug, and is fixed. |

The checker made mistakes of its own, and their mending went to someone else for review in turn.

| Mistake | Mended by |
|---|---|
| It took a launch that the scheduler called off for a partial gang. | Requiring the job to be placed whole and then stopped, and its ranks dead in 2 s with no message. The first attempt asked only for their death, which the review found weaker. |
| It could go on fetching a job that its user had just removed. | Waiting until the removal is seen. |
| It took the release of an idle pilot for a fault, and so once missed a broken build. | Counting only real faults. |
| The small storm came before the first checkpoint, so nothing could be restored. | Checkpoints every 5 s. The full storm keeps the default. |
| The failover campaign outlasted its pilots, and counted the planned move as a restart. | A longer wall limit. |
| It took a restored gang that was cut again within 0.2 s for a partial one, twice in one storm. The 9 silent ranks were alive in its own census, but had not yet made a note. | Excusing a restored rank if a whole gang later resumes from it. The same record was judged again. The review notes that half a gang whose next cut reused the others' old images would pass this rule, and meet only those on messages and output. |
