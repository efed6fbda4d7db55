# A failed attempt waited to store files that its retry would discard

Suspected by a model reading the code, and then shown in the simulation. With the stores full, a job with retries left stayed `paused` in its slots
until there was room or its pilot ended. With a dump that fits nowhere, on a pilot with no wall limit, that is for ever.

**Cause.** The lead stores every attempt's files before it reports the exit, and only the coordinator knows whether they are wanted.

**Fix.** Once it has tried every store, the lead adds the failure to its report of the stall. The coordinator takes that as the exit if a retry is left
and the job is not being cancelled. The last attempt's files are waited for as before.

**Options.** The launch could say that a retry is left. But an early launch is written before the failure that uses the last one.

**Test.** `test_a_failed_attempt_is_retried_although_no_store_takes_its_files` in `tests/coordinator/test_halts.py`.
