# A leg goes on with `rerun --from-checkpoint --max-time`, and its successor fails at the old limit

Found by a model testing chains with delivery, branches and reruns. A leg queues its successor, and then meets `--max-time 4s`. The user gives `rerun 1 --from-checkpoint --max-time 1h`.

**How it showed.** It fails with "it has run for its --max-time of 4 s".

**Cause,** as the code then stood. A call in a checkpoint holds the first try's whole spec, and `QueueCalls._submit` renews only its roots, deliveries and branchings.

**Fix.** The new job takes `max_time_s` from its caller's present spec. The other limit that a rerun can change, the memory, is one that each script asks for anew.

**Test.** `test_a_rerun_of_a_whole_chain_makes_each_leg_once_and_with_its_own_limit` in `tests/coordinator/test_queue_calls.py`.
