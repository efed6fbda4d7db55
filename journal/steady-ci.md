# A CI that is quick and does not fail by chance

At `deaa6be6` the check took 35 to 56 minutes on 32 cores, and refused about one change in three for no fault of that change. Steadiness came first:
a slow run costs minutes, and a chance failure costs the whole run and the trust in the next one. No test is run again automatically, since a test that
passes on its second try has often found a real race.

One refusal in three is about 1 in 8,000 for each test with real processes, so repeating a test finds little. Instead the whole suite was run with 20 workers
beside other work, at a load of 60 to 125 on 32 cores, and each failure was traced. Then each kind of cause was looked for elsewhere.

## Order

| Option | Result |
|---|---|
| `worksteal` with 11 workers, upgrade tests first | 35 to 56 minutes. It deals out contiguous blocks, so one worker began with all upgrade tests. |
| A scheduler of our own: longest first, admitted by cores | 16 minutes, in an earlier build whose code was not kept. One run stalled past 99% on an idle machine. An xdist worker starts a test only once it knows the next, which makes admission easy to get wrong; that this was the cause is a guess. |
| `load`, one test at a time | Every worker sets up every module's shared lab, and a test follows other tests in each run. The labs' folders took 30 GB before half of the run was over. |
| Strictly longest first | Not run. The long tests are labs that use up to three cores, so all would overload the machine together, and the end would leave it idle. |
| **`loadgroup` over batches, spread by cost** | Chosen. See `tests/support/order.py`. It is stock xdist, and a test follows the same tests in every run. |

The linters run beside the tests, and the downloads of `scripts/setup` beside each other. Each release is still built by the first test that needs it: that is about
1% of the work, and since the upgrade tests are spread out, few wait for it.

## Limits on waits

"Fail when nothing has progressed" needs a measure of progress for each of several hundred waits. Raising every limit would have weakened some tests without a word, since a limit of
60 s also shows that nothing waited out a `patience_s` of 90. So `Patience` subtracts the time in which the kernel kept some task waiting for a processor or a disk, and the time that a virtual machine's host took away, which was up to half. On an idle machine
each limit is what it was.

A time-out of `pytest-timeout` is an exception, which a task can swallow, and pytest lifts it from a failed test before its fixtures end. So either could hang a run for good.
`tests/support/progress.py` ends such a worker with its stacks.

## Causes that were found

| Test | Cause | Change |
|---|---|---|
| A moved etcd replica | **The product's.** The leader judged the replica gone, read the pair, and removed the replica though it had been promoted meanwhile. It cost a second join. | It judges again after the read. `test_pairing.py` failed before. |
| A slow server gets no work, 3 of 17 | **The product's.** A writer that learned of the slowness between choosing a server and claiming at it went on there. The first guess, a lag that had not settled, was only a lesser cause. | It compares with what it knew when it chose. |
| A silent server is passed over | **The product's,** by reading the code. A server whose disk lagged was passed over for a paused one, which was then waited for as the last. | The slow one is asked again. A new test hung before. |
| `test_hangs.py` | The empty chunk of an earlier write rightly counted at the hung server. | The writes share no chunk. |
| `test_server_lists.py`, 1 of 32 | The servers at one site were restarted first, and learned of the new server before its neighbour had forgotten it. The first guess, that a slow server got no chunks, was wrong: both had theirs. | The order of the restarts |
| `test_clocks_of_legs.py` | The lab steps a new process's clock only once it has found it, by polling. | The script waits for the step, and dates one file by another. |
| `test_cycles.py`, and seven like it | A job of 7.5 s ended before the kill. | It waits for a file. |
| The steered campaign | The checker demanded two copies of a job's submitted inputs just after they had been replaced by those with another job's files, and rightly collected. | The checker follows the status. It finds nothing in the failed run's record. |
| Real verbs in an emulated guest | A wait of 60 s ran out at a load of about 90. | Limits that allow for emulation |
| Stock Intel MPI in `test_habits.py` | It hung in two cases in each of nine runs on one machine, with no part of Towline. Choosing other algorithms did not help, and the cause is unknown. | Only Towline runs those cases. |
| `test_slow_gateway.py` | It copied until a copy happened to take the slow gateway, and none did in 120 s. | The gateway that is taken first is the slow one. |
| One-sided calls in `fabric/` | It ran out of its 60 s at a load of about 120. | `Patience` |
| "changed while it was being read", four times | A new hard link moves a file's change time. `perf record` links the libraries that it sees into its cache. The upgrade tests could do that to each other's releases. | Libraries that ranks load are copied. |
| The four comparisons with a real Slurm | In earlier runs Slurm itself hung, or spread tasks otherwise, on a busy machine. | Its answers are kept, by the hash of the question. Towline's side runs as before. |
| Two campaigns | They asserted that random faults had restored or moved something. No failure was seen this time. | They preempt pilots until that has happened. |
| Simulations within pytest | The order of a set of strings differed from run to run, so each run tried other timings. In an earlier build a simulated user once polled a job that the test had removed. | A fixed hash seed, and that user stops. Real daemons still get random seeds. |

With the seed fixed, 380 tests of the simulation were run twice: in opposite orders, and with different allocators. Each ended at the same step and time, and with the same state of its generator.
Any change to the product still draws new timings, so a simulation can fail after a change that has nothing to do with it. But it then fails in every run.

## Stalls at random

Two later checks were still refused for one or two tests in 8,000. Load alone found few more, since it slows all processes alike. So each daemon and each test's own process was held by ptrace
for 0.03 to 1.2 s at random, and some of them for half of the time over several seconds. `tests/support/stalls.py` does that. All runs were on 14 cores of a shared machine, at a load of 70 to 160.

| Run | Tests | Failed |
|---|---|---|
| All but the simulation's tier, with the tests' own processes seldom held | 7,770 | 3 |
| Images, fabric, files, connections and stores, with those held as often as daemons | 2,435 | 3 |
| Half of all tests, on a later commit | 4,400 | 1, a simulation that a later commit mended |
| All that take up to 6 s, on a still later one | 7,100 | 6, none by chance: new commits had broken them |
| Campaigns, under load alone | 29 | 2. For one, the libraries had been rebuilt under it. |

| Test | Cause | Change |
|---|---|---|
| The delivering campaign | **The product's.** [A delivery that a cancel had given up was never cleared up.](bugs/cancelled-delivery-is-never-cleared-up.md) | It is cleared up. |
| `store/test_slow_gateway.py` | **The product's.** A source that paused for a second used up all three guesses, or a request's three tries. The copy then sat on a stuck connection until the link's silence. | Such a fetch is ended after 4 s, then 8, and so on. With stalls, 9 of 24 runs hung before and 0 of 16 after. |
| `network/test_carrier.py` | **The product's.** A router that took more than a second to end was killed, and not reaped. | It is reaped. |
| `image/test_moves.py`, and two like it | A script of one second ended after one move, and eight were required. | It waits for each move. |
| `store/test_carrying.py`, twice | The node fetched nothing. **The product's.** A store that is silent for 1.5 s stops being the dealer, and the next did not know what nodes await. The copy was whole all the same. | The successor is told too. With the dealer stopped for 2.2 s, two of four cases failed before and none after. |
| The ocean example | Its routers were held for half of the time, for minutes, and 1,500 steps did not fit into 280 s. | None. A process is now unlucky for only 4 s at a time. |
| The fake queue, by reading | Process ids come round within a minute where `pid_max` is 32,768. It could show a dead job again, and kill another test's daemon. | It also compares start times. |
| `net/test_watchdog.py`, by reading | Gateways inside a test leave their pumps behind, up to 1,300 descriptors, and `select` refuses those above 1,023. | `poll` |
| `coordinator/test_spare_copies.py`, 3 of 8 seeds | **The product's.** One full site's check kept a copy at another, which had just given it up and collected in vain. Nothing made that one collect again. An unrelated change drew such timings. | The check's end asks for a collection. The test has eight seeds. |
| `files/test_local_behaviour.py` | A stranger moved access times. We suspected how `wait` looks through an input directory, but a watch on a bait directory caught a submission's survey. That lists up to two levels above its inputs, and so other workers' folders. | The test works in a folder that no survey enters, and its comparison is strict again. |
| `cli/test_late_inputs.py`, four cases | A command that an earlier test had run in the same worker had bound all notes to that test's stderr. It showed only when the tests were dealt out differently, as they are whenever one is added. | `conftest.py` unbinds them. |

What was looked for and not found:

- **Limits that nearly ran out.** Calls of `wait_until`, `Client.wait`, `asyncio.wait_for` and `subprocess` were measured through the first run. No wait that ended well used more than half of its limit, so the hundreds of plain limits were left as they are.
- **State that one module leaves to the next.** Each worker's environment, directory, signals, limits and children were compared after each module. Only descriptors, idle threads and a few unreaped children stayed.
- **Tracebacks in the logs of passing tests.** All were of proxies that were interrupted as they started.

A full collection of garbage stalled a worker for 0.3 s, since it looked at all 8,000 tests. Those are now frozen.

## Where the processors' time goes

Processes were sampled through the first run with stalls, so the shortest are missed. They used 26,000 processor-seconds.

| Share | Of |
|---|---|
| 24% | Stores and gateways, 5,300 of them. A lab of three sites opens 128 streams between its stores as it starts, and their handshakes take about 5 s, as long as its imports. |
| 15% | The tests' own processes |
| 14% | Proxies |
| 12% | The `towline` command |
| 11% | The ten cases of `upgrade/test_from_release.py`, with all their processes |

Fewer streams or cases would test less, so neither was cut. Set-up took 2 minutes on a fresh machine, of which pip took 70 s. Its packages are now compiled on all cores, which is at most 25 s less and was not timed on an idle machine.

## How many workers

With 24 workers on 32 cores, the suite alone kept the processors over 90% busy, at a load of 50 to 100. A lab's leases are short, so that is the state in which chance failures come.
The default is therefore 18. To be quicker, the suite needs less work and not more workers.

## How long it takes

With 24 workers, the 7,992 tests took 21 min 21 s on a virtual machine of 32 cores, without set-up. That is one run. Its host took away up to half of the processors' time, and single tests ran beside it.
Of its 15 failures, none was a limit that had run out. The aim of 20 minutes is not shown, and neither are three passes in a row.
With 18 workers, a later check took 15 min 38 s and about 4 minutes of set-up, and two of its tests failed.
After the fixes above, all 8,238 tests ended as they should in one run, but it took 23 min 24 s. That was on another machine, with single tests beside it. Why it was slower was not examined.
The longest tests were not trimmed, and stock's answers other than Slurm's are not kept.

On that machine three runs of about `18528a26` took 22 to 23.5 minutes without set-up. The code is not the cause. Four samples ran there side by side at `1f2d0dd5` and at `18528a26`, once each:

| Tests | `1f2d0dd5`, s | `18528a26`, s |
|---|---|---|
| Two of `end_to_end/test_rivals.py`, which mostly start commands | 10.5 | 10.7 |
| Four of `end_to_end/test_survival.py`, in labs | 128 | 119 |
| `store/test_carrying.py` | 82 | 83 |
| `coordinator/test_churn.py` | 55 | 55 |

Nor is the order. Most costs were recorded anew on a busy machine, and a model of xdist dealt those tests out to 18 workers. With the old costs the run was 3.7% longer than the work divided by 18, and with the new ones 1.7%.
**So 20 minutes on that machine need about 12% less work, or more workers.** Neither was tried: the first tests less, and the second brings chance failures.

To find more state that one test leaves to the next, the globals of all modules and the settings of logging were compared around one case of about 2,000 short tests. Only those notes, the simulation's list of open scenes, and the garbage collector's
settings or callbacks changed.
