# A long job runs on the paid pool and waits for a batch queue, and the scheduler cancels its request just as that has waited longest, again and again

**Open.** `tests/known_issues/cases/paid-job-throws-its-free-pilots-away/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: docs/scheduling.md: "A job moves to slots that are safer, unpaid, on faster nodes, on a faster network or all at one site, if that wins back the cost of the move", and Towline "keeps the first to start, and cancels the rest".
Trigger: The brief's own layout with default settings: two batch sites, a pool, and a job with `--time 30h` that has begun on the pool. Each queue takes 40 s here, which stands for hours. No fault is made.
Expected: The job leaves the pool after one wait in a queue.
Got: Its request goes from one queue to the other, and each time to the back: seven requests, and the move after 2.5 waits. With `queue_wait_s` set to the true mean, a pilot that takes a little longer is released in the instant in which it starts. In one such run with waits of 100 s, all four pilots that started were thrown away, 14 were requested, and the job was paid for to its end. With waits of under a second, 62 pilots were requested for a job of 12 s.
Cause: scheduler/demand.py:273 chooses a running job's second home afresh in each pass, and of equal sites takes the one with the least `expected_wait_s` (line 32). A request's own age counts against its site there, through `dry_s`. So the other site wins, and provisioning.py:305 cancels the request. `_earlier_homes` keeps only a waiting job's requests. The cancellations were seen, and the cause was read.
Repeats: 3 of 3 with default settings, and 9 of 10 with the true wait as the first guess
Control: With one batch site, it moves after one wait.
Fix: Remember the site that was asked for a second home, as `asked_at` does for a waiting job, and keep that request while it stands. Never cancel a request whose proxies have begun to join. The simulator's traces should be run without `queue_wait_s` too.
Found by: a model testing the known bugs
