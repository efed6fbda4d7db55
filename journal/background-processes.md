# Background processes: wait as the launcher does, and fail if that is not enough

**The problem.** A job could complete with a result cut short, and only a note in its `reason`. The wait for `gzip result &` was 90 s, or 15 minutes if it used 5% of a core, and none
under `--max-time`, with `--checkpoint files`, or for a process in `/` or named `sleep`. Reading the code for this change showed that the time already waited was never
written to an image, though the field existed, so each move began the wait anew.

**The rule.** Wait for what the job's own launcher waits for: everything under MPICH and Intel MPI, and under Open MPI what holds a rank's output. After `--linger` the job fails and keeps its files.
What no launcher waits for is killed at the job's end and named in the history.

| Question | Choice | Why not otherwise |
|---|---|---|
| When does the time start? | When every rank of the step has exited. The lead keeps it, and each cut holds it. | With a clock for each rank, a helper of a rank that ends early would fail a job that is still using it. |
| Does the limit cover what holds the output? | Yes. | A monitor that prints would otherwise hold its slots for ever. The price: `./model &` with no `wait` fails after 15 minutes, loudly. A job that began earlier is exempt. |
| `--linger 0` and `exec > >(tee log)` | What holds the output gets 5 s. | An instant kill races `tee` for the last lines. |
| A background process that no image can hold | The cut fails and the wait goes on, until two restarts have got nowhere. | Failing at once would turn away a last upload of two minutes. |
| Whose is an orphan that has overwritten its variables with a title? | A helper's, if it was alive when `before` ended. Otherwise every rank's. | It used to be nobody's if the job had a `before`, and was killed. |

## A lone `sleep` or `tail -f`

Scripts leave these behind, and must complete at once, though MPICH's `mpiexec` would hang. What shows that killing one loses nothing?

| Option | Verdict |
|---|---|
| Its name | A script called `sleep` has it, and so has any program that sets its title. This was the old rule. |
| It is blocked in a sleep, with no file open for writing | So is a program that writes its result after the sleep. |
| Its program imports nothing that could open a file | True of `sleep`, but not of `tail`. |
| Its file equals the node's `/bin/sleep` | After a move it is another site's build. |
| **The code that it has mapped is that of the standard tool** | Coreutils and BusyBox carry their help text. `sleep` writes nothing, and `tail -f` only copies. |

They are passed over only when nothing else of the rank is left, so `(sleep 20; echo > result) &` is waited for through its shell. Before the kill, `tail` gets time to reach the end of its files, so
`tail -f log > copy &` has every line, which the old rule did not give. That time is limited to 10 s, since inotify does not tell of another node's writes. Then the copy can be short, and the history names `tail`.

**What is turned away now.** A daemon that a rank starts and never stops, such as `ssh-agent`, fails the job after 15 minutes. Nothing shows that it has no work left. A pipeline such as `tail -f log | grep x &` did too, [at first](bugs/filter-behind-tail-fails-the-job.md).

**Tests.** `tests/image/test_background.py`, `tests/cli/test_linger.py`, and the property in `tests/pilot/test_scripts_at_random.py`: random background work, under random moves, gives the files that `mpiexec.mpich` gives.

## All are killed together

To save the lines that a filter holds behind `tail -f`, the tail was ended for its sake. A watchdog then took the end of its input for the event that it awaited. Eight of this area's thirteen bugs came from mending that: pipes were held open, shells and interpreters were told apart, and every other reader was *disarmed*, so that its calls failed. It could still [print its alarm](bugs/watchdog-prints-its-alarm-at-the-end.md).

Now the pipes are let drain, and then all leftovers are stopped and killed in one go, as a queue does. No program of the user's sees an end of input that Towline has made.

Killing every process was the plan. That would have brought back the empty digest of `tail -f log | grep day >digest`, which an earlier fix had filled. So a short list of text filters is spared, and `awk` without an `END`. The list can be incomplete without harm: a program that is not on it fares as under a queue.

**Cost.** A script in Perl or Python behind `tail -f` loses the lines in its buffer, and so does a loop behind `tail -f | grep`. A queue loses them too.
