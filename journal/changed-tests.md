# Tests that changed since 7f5d46f

A model that had not written the changes read every line that an existing test has lost or changed since 7f5d46f, and
asked whether the test is as strict as before. No test was deleted. Of 62 changed files, most only gained lines.

Three tests allow more than they did, each because the product now behaves differently on purpose. Two others had become
weaker without need, and are strict again.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `promises/coupled_rules.py` | After a restart, a signal is owed only once the earlier signals have been repeated. | A repeated signal now comes at its own time. | **Weaker**, by need. At first new signals got the same grace, and any pause lengthened it. It has since been [narrowed](#signals-that-are-owed). |
| `client/test_replay.py` | A replayed line that differs is shown again, with all after it. | Two runs' lines were spliced. | **Weaker** on "repeats no line", and stricter on "shows the true run". A new test tries 1,000 random histories. |
| `cli/test_run.py`, however `run` ends | After SIGKILL the temporary folder need not be empty. | It holds the only copy of the work. | **Weaker** on tidiness, by need. It now demands the result file after every signal. |
| `coordinator/test_halts.py`, a cancel that cannot be saved | State, checkpoint and reason were checked at the end, but no longer after the fault has healed. | Files with one copy may now become the output later. | Was weaker without need. **Strict again.** |
| `scheduler/test_spanning.py` | Expects a cut where it expected a stop. | A slow span keeps its work. | The case of a guessed bandwidth no longer ruled out a stop. **Strict again.** |
| `simulation/commits.py` | An ended job with no output may get one. | The same late files. | As strict: only the root already on record, and once. Two new rules forbid letting last files go, and losing work in silence. |
| Broken build "names the pages of a cut that failed" | A directed scene replaces the random faults. | Only lucky seeds caught it. | As strict on the rule. It no longer shows that random faults would find this bug. |
| Broken build "counts chunks that it hashed long ago" | The edit names other text. | The code moved. | The same break. |
| Broken builds, failed reads | A second round hits every chunk. | The drawn fault could miss. | Stricter. |
| `upgrade/test_from_release.py` | Starts from each earlier release. | There are now three. | Stricter. |
| `coordinator/test_timeline.py` | Leaves out the first job's samples. | Copies of inputs now count as traffic. | As strict about the job that it judges. |
| `net/test_revocation.py` | Daemons must learn of a revocation with no second command. | They now do. | Stricter. |
| `client/test_fetching.py` | A killed write leaves a true prefix. The old mixture counts as an edit. | Edits were taken for torn writes. | Stricter: more edits, and the inode. |
| `cli/test_run.py`, late stdin | The files come back although `run` fails. | They were deleted. | Stricter. |
| `cli/test_paths_at_random.py` | An exception for unlinked files is gone. | It is fixed. | Stricter. |
| `files/test_restart_sets.py` | Two more ways of starting anew must keep a copy. | They lost records. | Stricter. |
| `web/test_using_the_page.py` | An awaited site is "reconnecting", not "up". | It was untrue. | As strict. |
| `site/fake_queue.py` | Tasks have sessions of their own, as under PBS. | Notices never reached them. | Stricter. |
| Rigs, fuzzers, `simulation/wire.py`, `cli/test_stopping.py`, `coordinator/test_mirrors.py` | New fields, names and arguments. | They follow the code. | No check changed. |

Nothing in `tests/lab` changed.

## Later changes

A second reader judged what changed after that, up to 75f5e6c, and what the table lacked.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| Broken build "syncs no blobs" | `a_store_loses_power` draws the loss 20 more times. | An unsynced file survived by an even chance. | Stricter. Synced files are untouched, and the same rule must fire. |
| `coordinator/test_records.py`, the largest submission | It waits 100 s before it notes the records. | An earlier job's periodic records came late. | As strict: no further key is excused. |
| `files/test_looking.py` (new since the release) | Pins may take 20 s to go, not one turn of the loop. | Content on its way holds a pin too. | **Weaker** on how soon, also where no content travels. A leak still fails. |
| `fuzz/native/` | Stubs for functions that the fuzzed files now call. Two renamings of `prlimit` are gone. | They did not link. `prlimit` has moved to another file. | No check changed. The stubs are constant, so a refused relief and ids after a move are not fuzzed. |
| `cli/test_jobs.py`, stdin in a loop | Two more loops, and so a second warning. | They lost their lists. | Stricter. |
| `other_mpis/test_habits.py` | More cases, and each job names the MPI that built it. | `submit` names it too. | Stricter. Every earlier case remains. |
| `image/test_families.py`, `end_to_end/test_submitters_files.py` | One more way to call, and one more fact to compare. | New fixes. | Stricter. |

## Since 2590d9e

A model that had not written the changes read every line that an existing test lost or changed from 2590d9e to d37e4a5.

| Test | What changed | Verdict |
|---|---|---|
| `files/test_restart_sets.py`, a file also written at the start | `state.1` counts from set 3, where it never did. Both rows moved to one node. | **Weaker**, by need: the job is sound. A new test refuses a rank that really is ahead. The row of `snapshot` had lost its second node: **strict again**. |
| `programs/test_scripts.py`, `module load` | The `case` and `source` forms are refused only if the submitter has modules. | **Weaker**, on purpose: elsewhere they are accepted, and fail the job if they run. `cli/test_modules.py` checks that, now also for a plain `source`. |
| `fabric/test_collectives.py`, bundles | It ran at level 2 only. | **Weaker**, on purpose: new jobs get no bundles. Their traffic was not checked at all: **strict again** on that. |
| `coordinator/test_records.py`, a removal | One page of ends may stay. | **Weaker** by that one key, which `wait` needs. Stricter in that it tests the bound. |
| `cli/test_control.py`, a removed job | It expects the true ends after a restart. | Stricter. But the refusal for a forgotten end had lost its only test, and **has one again**, with a made-up reply. |
| `coordinator/test_storage_upkeep.py` | `unmount` marked chunks as vanished for good, for a new test. | That excused later losses in the old test too. **Strict again.** |
| `files/test_refusals.py`, a listing of `/dev/shm` | The reader removes the file, where its maker did. No `ls -l` of the folder. | Both checks had gone. **Strict again.** |
| `promises/workload.py`, `users.py` | Lines that begin with "drawn" are compared apart. Inputs may be kept. | As strict: only the new model prints such lines or keeps its inputs. |
| `scheduler/test_spanning.py` | The sites allow the pilots of two nodes that the test gives them. | As strict. |
| `store/test_slow_gateway.py`, `files/test_unobserved.py`, `site/fake_queue.py` | A shared relay, an untraced variant, a second server. | As strict: the old case of each is unchanged. |
| `habits.c`, `transfers.c`, `client/test_appending.py`, `store/test_s3.py`, `end_to_end/test_submitters_files.py`, `other_mpis/test_habits.py`, `upgrade/` | More cases or facts. | Stricter. |
| `files/nodes.py`, `support/mesh.py`, `coordinator/test_throttles.py` | New arguments, and a field's name. | No check changed. |
| `coordinator/test_halts.py`, a refused `remove`; the broken builds of signals | Each first waits for the state that it is about. | As strict: the same refusal, and the same rule, must follow. |
| `cli/test_small_store.py`, `promises/drifting_rules.py`, `support/slurm.py`, `fuzz/native/` | A shared set-up, a field that a rerun lacks, a home for pilots, more stubs. | No check changed. |
| `simulation/seams.py`, since 7f5d46f | A stand-in for the ballast runs each transaction once. | No check changed: no simulated database is ever full. So only `store/test_ballast.py` tries a commit that is run again. |

### Tests that left `known_issues`

Each successor was run against the code of 2590d9e, and fails there.

| Issue | Verdict on its successor |
|---|---|
| `down` restarts a saved job | As strict. It waits for the refusal of a pilot, not for 25 s. |
| A short `MPI_Ibcast`; an installed package's variable | Stricter. |
| Empty blocks in `MPI_Alltoallv` | Stricter, once a call that trades nothing had been put back. |
| Edges of an epoll; a robust mutex; an id in an inline call | As strict on the fixed shape, though with no lab. The shapes that remain still show as known issues. |
| A long flag in a mapping | Stricter. The old program never failed; the new known issue does. |
| A listing of `/dev/shm` | One node only pretended to have the file. **Strict again:** `end_to_end/test_shared_memory.py` has two real ones. |

### Signals that are owed

`owed_signals` was given made-up notes with steps of 1 s. The first life got a signal 40 s after the checkpoint. These are the steps after a restart at which each
form first reports a missing signal. Most of the cases are now in `promises/test_rules.py`.

| Case | 7f5d46f | 2590d9e | Now |
|---|---|---|---|
| The repeat never comes | 11, too soon | 53 | 53 |
| The same, and the first life had paused for 100 s | 11, too soon | 158 | 56 |
| The repeat has come, and a newer signal does not | 12 | 53 | 13 |
| No life has got the signal | 11 | 11 | 11 |
| A third life, 25 s before the signal | 11, too soon | 11, too soon | 37 |

It is stricter than at 2590d9e, and weaker than at 7f5d46f, which demanded repeats sooner than [the manual](../docs/commands.md) gives them. Beyond the manual it allows
up to 4 s for each pause. It would misjudge two signals of one number, which no campaign sends to a job.

Two rules beside it check what no earlier form did. `early_repeats` reports a repeat that comes over 4 s sooner into the run than the signal first did, counting
only steps clear of faults. `overtaking_signals` reports one that is noted in an earlier step than a signal sent before it.

The tests of repeats in `coordinator/test_signals.py` keep their workloads and limits, but run without the cut that now follows a signal, which would leave nothing to repeat.

### The checker's rules

| Change | Verdict |
|---|---|
| The auditor follows a chunk out of a pack that has gone | Needed, but it then used the newer index for all chunks, and so could miss a copy that came late. **Narrowed** to the chunks that moved. |
| The auditor's listing goes on when a folder is removed | As strict. Every chunk is still read and hashed. |
| No work is owed to a request during which the program failed | It also excused a `checkpoint` that reported success, which the manual does not. **Narrowed.** `hold` and `cancel` keep it only for a failure that came before the request could arrive. |

### Two cases whose scripts no longer fit

**`crontab-line-spoils-backup`.** `cli/test_backup.py` was weaker than the case: it showed that `up` is refused, but restored no running job. It now does, on one
site. The case itself passed once with the manual's new steps, `down --stay` and `up --resume`: no file vanished, and the job resumed from its checkpoint.
With a plain `down`, the crontab line still starts the daemons.

**`mixed-restart-set-counts`.** Another model wrote a variant that kills the pilots whether or not the torn set counts, and accepts no failed job. That model saw
it fail at 7f5d46f. It is stricter than the case, and passed when run once at ba5a6cb: the torn set did not count, and the restarted job gave the right sums.

## Scenes that depend on the draws

One more call to a thread in every collection shifted the simulation's draws, and three tests failed. The broken build "names the pages of a cut that failed" was no
longer caught with seed 1, though it was with 11 of 12. The test of the largest submission met the scheduler's periodic record, and that of one wipe under two cuts saw no cut destroyed. No test was changed: the call
is now made only when there are packs to put in order, and they pass again. These scenes still rested on their seed.

Later they were run on 20 seeds. The largest submission failed on 4, always for the one record of what the scheduler has learned. That record is written
only while there is a pilot, so waiting 100 s did not ensure it. The test now counts it among the records from before, as it was on every seed that passed. The
broken build's trial runs on seeds 1 to 3: the real build must pass all, and the broken one be caught on any. The scene of the wipe passed on all 20 and is unchanged.

With those draws, proxies that had no agent spent 400.2 of a budget of 400 slot-seconds. That was the product's fault: they now end a sixteenth of a lease sooner.

The broken build "a user's signal is dropped" failed twice. It dropped only the order, so a job that happened to move got
the signal with its launch, and there was no breach to find. It now drops the signal from both. The first guess, that the signal had been sent before the
coordinator knew of the start, was wrong.

## Since 1ec0376

A model that had written none of the changes, the second reader, read every line that an existing test or checker lost or changed after 1ec0376.

| Test | What changed | Was the old one wrong? | Verdict |
|---|---|---|---|
| `files/test_restart_sets.py`, records from before a restart | The program now reads `state` and `settings` when it starts. | No, but sparing unread files lost a series' records. | **Weaker**, by need: it fails if `settings` is not read. `unread-state-gets-needless-copy` is the known issue. `test_only_those_records_are_kept_although_the_restart_reads_nothing` has the old program with no reads, but with a third set in its first run. |
| `coordinator/test_signals.py` | All older tests ran with the cut after a signal patched out. | Four cases were: the cut leaves nothing to repeat. | Those four are **weaker**, by need, in that the build is patched. The other six are **strict again**: they run on both builds. |
| `scheduler/test_stalls.py`, `test_transfers.py`, a silent site | Three tests demanded a restart after `patience_s`, until that fix was undone. | They state today's rule, which is a known issue. | As strict: all three, and the known issue's test, are back word for word. |
| `files/test_refusals.py`, a listing of `/dev/shm` | `rm -f` for `rm`. | Its pretended file could not be removed. | Was weaker without need. **Strict again:** it runs both. |
| `promises/steering_rules.py` | A failure excuses `hold` or `cancel` only until 0.3 s after the request. | Too lenient. | Stricter, except after an answer that came sooner than that. **Strict again** there. |
| Broken build "names the pages of a cut that failed" | Seeds 1 to 3. | It rested on one seed's draws. | Stricter on the real build. **Weaker** in that any seed may catch the broken one, though seed 1 still does. |
| `coordinator/test_records.py`, the largest submission | `note/experience` counts as there before. | Yes, it rested on its seed. | As strict: the key was there whenever it passed. |
| `simulation/cuts.py`, `parts.py` | A cut of a step in a job with restart files is judged as an image. | There was no such cut. | As strict: it must hold that step's image, and ranks' sets are judged as before. |
| `image/test_scripts.py`, `pilot/test_moves.py`, one known issue | They cut only once the ranks run. | An earlier order now saves the `before` step. | As strict. New tests order a cut during that step. |
| `scheduler/test_transfers.py`, a full store; `cli/test_keys.py` | A message's words. The older client's ids count the terminal. | They follow the code. | As strict. |
| `coordinator/test_pilot_accounts.py` | Three tests wait for `lacked_bytes` to be a size, not 0. | They follow the code. | As strict: the faults and assertions are the same. |
| `promises/coupled_rules.py`, `cli/test_stopping.py`, `client/test_job_files.py`, `upgrade/` | More rules, cases or releases. | No. | Stricter. |
| `other_mpis/test_on_one_machine.py`, saved variables (new) | The `before` step ran its program under `env -i`, and no longer plainly. | No. | Was weaker without need. **Strict again:** it runs both. |
| `image/test_scripts.py`, a helper that could not be saved (new) | The helper's outputs are redirected. | Yes: the ranks now wait for a helper that holds them. | As strict on the remark. That wait has its own test. |
| `coordinator/test_storage_upkeep.py`, last files; `image/test_processes.py`, a signal pending twice (both new) | More checks, and a longer absence of the disks. | No. | Stricter. |
| `coordinator/etcd/`, `net/test_revocation.py`, stubs of `Cutter.store` | Shared set-ups, a name, a keyword. | No. | No check changed. |

### Known issues

| Issue | Verdict |
|---|---|
| `restart-file-gets-needless-copy` | Its successor reads the state at the restart. The old program, which does not, still gets a copy and had no test. It **has one again**, under `unread-state-gets-needless-copy`. |
| An added site; two timers of a thread; a series of one size; `rm` in `/dev/shm`; a job with no room | Each successor is as strict or stricter. The last runs a scene, not the old made-up stores. |
| `restart-loses-buffered-records` | Its fix was undone for Fortran and Python, and the new test of that now expects the opposite. Both have a failing test here, though Python's is of a file and not of stdout. |
| `fast-restart-ends-before-its-signal`, `unwatched-pilot-overruns-budget` | Their programs changed so that what remains still shows. The shapes that were fixed have passing tests. |

### Three earlier edits

| Edit | Verdict |
|---|---|
| Broken build "a user's signal is dropped", in `promises/test_broken_builds.py` | The old edit was wrong, since a launch still carried the signal. As strict: the job, the wait and the rule that must fire are the same. |
| `promises/disks.py`, a second look only for chunks that moved | Stricter. As before, it would take a chunk whose pack was lost, and that was repaired during the look, for one that moved. |
| `promises/steering_rules.py`, no excuse for a `checkpoint` that reports success | Stricter, and no excuse grew. |

### The last edits before 56bc6a6

The reader of the next section judged these.

| Edit | Verdict |
|---|---|
| `pilot/test_moves.py`, a step goes on where it was: no `TOWLINE_WRITABLE`, and `after` is cut twice | **Weaker**, on purpose: a job with that variable gets no image of a step, and the first cut is the ranks' last set. Both are listed under `step-with-socket-begins-again`. A time stamp shows a second start as surely as the old count. |
| The same file, a step that no image can hold | Stricter: a second obstacle. |
| The test of `step-with-socket-begins-again` went from `after` to `before` | The old shape still shows, and **has a test again**. |
| `site/test_ec2.py`, a lock in the mock | The old mock was wrong: it could grant two instances where the test needs one. As strict. |
| `files/test_catching_up.py`, a stub answers `EndCut` with a number | No check changed. |
| `promises/checker.py`, `notes.py` | Stricter: one more set of rules, and a comment. |
| `promises/steering_rules.py`, the excuse of a failure ends at the answer | Stricter: its span can only shrink. |
| `coordinator/test_whose_records.py`, a second restore | Stricter: more of the message. |

## Since 56bc6a6

A model that had written none of the changes read every line that an existing test, stub or checker lost or changed. It also ran old forms on the new code, and new forms on broken builds.

| Test | What changed | Was the old one wrong? | Verdict |
|---|---|---|---|
| `simulation/checker.py`, `untidy` | Destroyed last files are treated as a missing checkpoint is. | In part. | **Weaker**, by need, with one new rule. See [below](#garbage-beside-missing-last-files). |
| `files/test_restart_sets.py`, no other buffer is switched off | A child wrote the marker, while Fortran and Python were flushed. | No. | Was weaker: it let half a row be captured. That flush was undone, with its new tests, and this one is **back word for word**. |
| `scheduler/test_stalls.py`, the last of a budget | Exactly 2 nodes, not 5. A budget of 0 is tried too. | Yes: the launch of a fifth node closed the site. | As strict: the same scene, and a lower count. |
| `site/test_budget.py`, a pilot that starts while no agent runs (a known issue before) | It no longer needs the second request to be made. | It could not be set up any more. | Was weaker without need: no case made that request, and all passed with no reserve for waiting requests. **Strict again:** a second test starts such a pilot, and fails without the reserve. |
| `promises/test_campaigns.py`, the doctored record | It takes the numbers of another job, not of the last fetch. | Yes: two fetches of one job left the record true. | As strict: the seed, the faults and both judgements are the same. |
| `files/test_refusals.py`, what a job has written in a named directory (new) | It lost the open of a site's file that writes nothing. | No. | Was weaker without need. **Strict again.** |
| `fabric/programs/habits.c`, long sends first (new) | No barrier before the receives, which are now in order. | No, but buffering in any wait made a right program run out of memory. | **Weaker**, by need. The barrier's shape is a known issue with a test. |
| `pilot/test_moves.py`, `scheduler/test_transfers.py`, a move hashes what it reuses (both new) | Deleted. | That fix was undone. | The known issue's test is back word for word. |
| `cli/test_keys.py` | A message's words. | It follows the code. | As strict. |
| `pilot/test_moves.py`, `end_to_end/test_shared_memory.py`, `upgrade/` | More failing markers, one more open, and one more release. | No. | Stricter. |
| `simulation/agents.py`, `rank_processes.py`, `support/mesh.py`, `fuzz/decoders.py`, `fuzz/native/frames.c`, `cli/test_processors.py`, `test_small_store.py` | New arguments, stubs and shared set-ups. | They follow the code. | No check changed. Random seeds meet no sightings and no leftover process, and no long message is buffered in the fuzzer. |

### Garbage beside missing last files

The old rule called the surviving chunks of such files garbage, though the job gets its files from them when an unmounted disk returns. That was wrong.
But the new rule also excuses every older chunk once their manifest is gone, and that is the open bug [missing-last-files-keep-garbage](bugs/missing-last-files-keep-garbage.md).
So random seeds no longer report that bug, nor another leak that it covers.

| Trial | Result |
|---|---|
| The old rule, on 200 seeds from 920000 | 920135 and 920145 fail, so it cannot come back. |
| Only the files' own chunks are excused | 920135 still fails. |
| A build that keeps every root that ever counted | Caught on seeds 1, 2 and 920145, and missed on 920135. |
| A build that does not keep such files marked as missing | The new rule catches it on both of those seeds. |

### Known issues that were narrowed or removed

Each old test was run unchanged on the new code, and each narrower one was seen to fail.

| Issue | Its old test |
|---|---|
| `state-like-series-loses-records`, `late-failure-leaves-torn-set`, `unpacked-program-gets-sites-libraries` | Passes. |
| `restart-loses-buffered-records`, `whole-set-before-an-exit-is-dropped` | Back word for word, since their fixes were undone. |
| `mapped-large-flag-shows-early`, `dead-agent-drops-a-cut-in-a-sound-store` | Passes, and its successor is stricter. |
| `unwatched-pilot-overruns-budget`, an unreported end | Only renamed, and still fails. The overrun by a long `setup` has no test. |
| `missing-last-files-keep-garbage` | Its seed no longer meets the bug, even under the old rule. The scene that replaces it does. |

## Signals that are tied to checkpoints

See [user-events](user-events.md). The author of the change judged these.

| Test | Change | Judgement |
|---|---|---|
| `promises/coupled_rules.py`, `promises/test_rules.py` | A repeated signal must come within one step of where it first did, under any fault. It had 6 s and five steps. | Stricter. |
| The same | A first delivery is owed only after 21 s with no fault, and after lost work is done again. It was owed at once. | **Weaker**, by need: it waits for a checkpoint. |
| `coordinator/test_signals.py`, `pilot/test_jobs.py` | A repeat comes at the same step, not within ten. The cases of the run clock are gone with it. | Stricter. |
| `scheduler/test_transfers.py` | The test of the cut after a signal is gone. | The scheduler no longer hears of signals. |
| `known_issues`: the stop file, and the fast restart | Replaced by `end_to_end/test_put.py` and `test_events_at_random.py`. | The stop file is now sent with `put`, and no signal comes while the stores are full. |
| `simulation/checker.py` | A job with `--checkpoint files` may fail if its step can outlast a site's wall limit. | That is the documented result, and new draws met it. |

## The job's state machine

See [job-state-machine](job-state-machine.md). The author of the change judged these.

| Test | Change | Judgement |
|---|---|---|
| `coordinator/test_promises.py`, one wipe | It destroys the cuts only once each root is on two servers. | The test was wrong: a copy was still on its way, and outlived the wipe. It failed before the change too. |
| `coordinator/test_silent_sites.py`, a server away with the agent | It opens site `a` only once the coordinator knows that `a` has room. | The test was wrong: while no cut can count, a new run is the intended choice. 5 of 10 seeds failed at `eda2cb8`, and none now. |
| `simulation/checker.py`, `simulation/events.py`, the tests of `Stalled` and `Broken` | They test a cause's type in the place of its words. | As strict, or stricter. |
| Broken builds, in `coordinator/` and `promises/` | They break the same rules in the code's new form. | Each is caught with the same verdict. |
