# A person's `hold` was released with the automatic one

Suspected by the model that built the fence, and shown by one that tested it.

**Cause.** A job that is held ignores a second `hold`. So while Towline held a job in order to fence it, its owner's `hold` succeeded and left no trace, and the job ran again a moment later.

**Fix.** A person's hold replaces Towline's.

**Test.** `tests/coordinator/test_fencing.py`.
