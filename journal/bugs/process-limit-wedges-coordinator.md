# After a moment at `ulimit -u`, a lone coordinator acknowledged nothing more

**How it showed.** The coordinator could not start a thread for some seconds. Afterwards `submit` said that the witness did not answer, though it was well, until the daemons were restarted.
Nothing was logged.

**Cause.** Two. A thread pool raised `RuntimeError` inside the task that keeps a mirror up to date. And that task was kept in a list that nobody looked at, so its error was never even
collected as garbage, which is when asyncio would have logged it. Nine other kinds of task in the coordinator, the agent and the gateway were as unwatched, and the store only logged the end of its scrub.

**Fix.**

- `host/threads.py`: work that finds no thread waits for one. The standard pool is worse than it seems: it raises, and yet runs the work later.
- `host/tasks.py` and `host/daemon.py`: when a watched task, a thread or a callback of the loop fails, the daemon logs that and exits. Its supervisor starts it again, and keeps trying while it cannot fork.
  That covers a lack of memory or descriptors wherever it is not handled, and any bug.

| Option that lost, by reasoning | Why |
|---|---|
| End the coordinator's term | It mends one place of ten, and a store or a gateway has no term. |
| Start the failed task again | It may have left shared state half changed. The start after a kill is the one recovery that the fault campaigns test all the time. |
| A task factory that watches every task | It cannot tell an error that nobody will read from one that is read later, as with a cached result. |
| Shut down in order instead of `_exit` | The shutdown needs threads and memory too, and waits for threads that may be blocked. |

**Left.** A proxy does not exit so, since that would cost its pilot: an incarnation's tasks already break that incarnation off. Its pools for images are the standard ones, so a cut fails while there is no thread.

**Test.** `tests/end_to_end/test_shortages.py` injects each lack, since the case itself was a race.
