# Tests that changed since the last release

A model that had not written the changes read every line that an existing test has lost or changed since 7f5d46f, and
asked whether the test is as strict as before. No test was deleted. Of 62 changed files, most only gained lines.

Three tests allow more than they did, each because the product now behaves differently on purpose. Two others had become
weaker without need, and are strict again.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `promises/coupled_rules.py` | After a restart, a signal is owed only once the earlier signals have been repeated. | A repeated signal now comes at its own time. | **Weaker.** New signals get the same grace, and a pause in an earlier life lengthens it. So the check cannot see a new signal that is held up behind a repeated one. |
| `client/test_replay.py` | A replayed line that differs is shown again, with all after it. | Two runs' lines were spliced. | **Weaker** on "repeats no line", and stricter on "shows the true run". A new test tries 1,000 random histories. |
| `cli/test_run.py`, however `run` ends | After SIGKILL the temporary folder need not be empty. | It holds the only copy of the work. | **Weaker** on tidiness, by need. It now demands the result file after every signal. |
| `coordinator/test_halts.py`, a cancel that cannot be saved | State, checkpoint and reason were checked at the end, but no longer after the fault has healed. | Files with one copy may now become the output later. | Was weaker without need. **Strict again.** |
| `scheduler/test_spanning.py` | Expects a cut where it expected a stop. | A slow span keeps its work. | The case of a guessed bandwidth no longer ruled out a stop. **Strict again.** |
| `simulation/commits.py` | An ended job with no output may get one. | The same late files. | As strict: only the root already on record, and once. Two new rules forbid letting last files go, and losing work in silence. |
| Broken build "names the pages of a cut that failed" | A directed scene replaces the random faults. | Only lucky seeds caught it. | As strict on the rule. It no longer shows that random faults would find this bug. |
| Broken build "counts chunks that it hashed long ago" | The edit names other text. | The code moved. | The same break. |
| Broken builds, failed reads | A second round hits every chunk. | The drawn fault could miss. | Stricter. |
| `upgrade/test_from_release.py` | Starts from two releases. | There are two. | Stricter. |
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
