# A new leader planned no cuts while it read a long queue

It tells the scheduler of 100,000 queued jobs in 500 turns. All planning waited for that, so that no job would start out of order. A job whose pilot reached its wall limit meanwhile
lost its work since the last checkpoint, and periodic checkpoints were late.

Fixed. Cuts, copies and departures do not depend on the order of the queue, so `Scheduler.decide_cuts` plans them on each tick meanwhile. Placement still waits, and with it
a job that asks at a boundary whether to go on.

`test_running_jobs_are_checkpointed_while_a_new_leader_reads_the_queue` never lets the reading end.
