# Seven members each submit three large arrays and end together, and the coordinator answers nobody for longer than two leases.

Found by the tester of work under stress.

**How it showed.** Seven jobs each submitted three arrays of 4,000. `towline status` of another job had no answer for over 45 s.

**Cause.** The commit in which a cut or an output counted made all the jobs of all its calls.

**Fix.** A commit takes calls until it has made `jobs_per_turn` jobs, and so at most one large array. The calls that are left are stored in
`Job.counted_calls`, and the callers take turns, also under a new leader. A caller is not shown as ended, followed, rerun, removed or
archived before its last call is taken.

**Other options.** Putting off the count of other callers would leave one caller's 15,000 jobs in one commit. Making the jobs before the
count would submit calls that may yet be rolled back. Neither was built.

**A failed try.** With turns alone the case still showed the bug. Two more changes were then made together. A large array is followed by a
rest, since a request takes many round trips and could meet a turn at each. And the jobs that wait for an ended one are looked at a few at a
time. The longest silence was then 6 s, on a busy machine.

**Cost.** Such a caller reads as `running` for about 2 s more for each array of 4,000, and other jobs' calls wait for that rest too.

**Test.** `tests/coordinator/test_queue_calls.py`: `test_a_commit_makes_one_large_array_and_the_caller_ends_with_the_last`,
`test_a_new_leader_takes_each_call_that_is_left_once`.
