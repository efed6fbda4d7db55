# A job that no site can hold is stopped in favour of a site that gives no pilots, and stands still for about a day beside its idle pilots

**Open.** `tests/known_issues/cases/span-is-stopped-with-nowhere-better/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: hang
Rank: 2
Promise: docs/scheduling.md, "A job spans sites if no site can hold it", and a job moves to better slots "if that wins back the cost of the move". Only `--max-slowdown` "keeps a job from spanning at a higher cost".
Trigger: A job with `--time 24h` needs two sites, and runs 2.6 times slower across the two that have pilots. A third site is nearer, but its queue is down. The job has no `--max-slowdown`.
Expected: It runs on until the better site has slots for it.
Got: It is stopped 2 s after its start, as "it proved to run too slowly across these sites", and stays queued. Its pilots stand idle, and one is to be released in five minutes. `why` says that it "should start in about 1 s". By the rule's formula it accepts the same sites again after about 22 hours, and that grows with `--time`. On separate machines a job of 5,120 ranks was stopped so after 14 s.
Cause: scheduler/moves.py:313 stops the job with no claim on anything. spanning.py:38 compares it with the best split of the sites' stated limits, whether or not those sites give pilots or how long they take. The same test then bars the old sites from placement and from `Demand._split`, until `waited_s / run_s` makes up the difference. Seen, apart from the 22 hours.
Repeats: 2 of 2, and once on separate machines
Control: With `--site east --site west`, the job runs on at the same cost.
Fix: A job that must span should leave only with a claim on a better gang, as in `_improve`, and should ask for the better sites while it runs. Leave out of `best` the sites whose `expected_wait_s` is infinite, and weigh the others' waits against the gain, also for a job that is waiting. The untried split is an estimate of one crossing for each exchange, while the measured one may have 16, so a job can be sent from one equal pair of sites to the next. `explain._expected_start_s` and `reservations.reserve` count slots that the job refuses.
Found by: a model testing a run on separate machines
