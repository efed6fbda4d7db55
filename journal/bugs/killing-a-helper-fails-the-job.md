# Killing a helper that was making files restarted the job, and then failed it

Found by a model testing checkpoints, with `timeout -s KILL`.

**Cause.** A name is changed before that is logged. The proxy could not tell which change was missing, and broke the incarnation off.

**Fix.** The process first notes the names beside their lock. Whoever finds the lock torn has the proxy compare those names on the disk
with the model, and log the change or take back its first step (`pilot/files/requests/mending.py`). A job that an earlier release launched is
still broken off, since its processes note nothing.

**Test.** `tests/files/test_killed_writers.py`, which kills a process at random moments in random calls.
