# A side job that delivers to the submitted directory reads FAILED, if a later side job has added to its file before the poll

**Fixed.** `tests/client/test_workflow_queue.py::test_a_side_jobs_return_leaves_what_later_jobs_may_have_delivered` fails without the fix.

Kind: sound job fails
Rank: 2
Area: Delivery
Promise: W8, W9 and D8: the later side job has had the first one's changes, and may replace its delivered file.
Trigger: Through the stand-ins, a chain's side jobs append to `series.nc`, which is delivered to the submitted directory. The first side job is polled only after a later one has delivered.
Expected: All jobs read `COMPLETED`.
Got: The first side job reads `FAILED`: "it wrote series.nc, which another job or program also wrote after its submission", and leaves `series.nc.job-3`. The series itself is right.
Cause: `Queue._update` in `client/workflows/queue.py` sets `legs_follow` only if some entry `follows` the job. No entry follows a side job, though later jobs build on it, so their delivered version passes for a rival's.
Repeats: every time
Control: Without `--deliver`, all read `COMPLETED`.
Made by: not 1cde9d5b, since c08c157d does the same. Not settled for 1d6c495b, whose run did not end in 70 s.
Found by: a model testing the newest fixes

**Fix.** Any job that another has submitted may be a side job, so its return leaves a delivered file that others have changed since. Its own delivery has already put its version there, and would have waited for a rival's. It costs nothing.
