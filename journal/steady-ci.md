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

## How many workers

With 24 workers on 32 cores, the suite alone kept the processors over 90% busy, at a load of 50 to 100. A lab's leases are short, so that is the state in which chance failures come.
The default is therefore 18, which gives up the aim of 20 minutes for steadiness. The suite needs less work, and not more workers, to get there.

## How long it takes

With 24 workers, the 7,992 tests took 21 min 21 s on a virtual machine of 32 cores, without set-up. That is one run. Its host took away up to half of the processors' time, and single tests ran beside it.
Of its 15 failures, none was a limit that had run out. The aim of 20 minutes is not shown, and neither are three passes in a row.
The costs were recorded in the overloaded run and halved, so they give only the order. The longest tests were not trimmed, and stock's answers other than Slurm's are not kept.
