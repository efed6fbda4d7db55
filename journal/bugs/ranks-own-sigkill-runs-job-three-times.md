# A rank runs under `timeout -s KILL`, and at that limit the job is run three times and its node is named

Found by the tester of the journal's leads. It is what [steps-own-sigkill-passes-for-a-fault](steps-own-sigkill-passes-for-a-fault.md) left.

**Cause.** Only a launched step's processes left a note of the SIGKILL that they sent, so any other passed for a fault of the node.

**Fix.** A plain job's ranks, a batch script, `before` and `after` leave the note too, and `pilot/node/step_notes.py` reads it. It is left only for
the leader of a session, as each rank's first process is, so a program that kills many children leaves no files.

**Test.** `tests/pilot/test_step_ends.py`.
