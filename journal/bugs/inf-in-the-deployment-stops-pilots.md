# With `wall_limit_s = inf` no pilot could be submitted

A lead from a model's testing, which repeated: "OverflowError: cannot convert float infinity to integer".

**Cause.** The limit went to the queue as a number. Likewise `inf` under `[timing]` became `null` in the JSON that pilots are sent, so they could follow no edit.

**Fix.** An infinite wall limit is none, and a time is at most 10^9 s.

**Test.** `test_inf_in_the_file_means_no_limit_and_reaches_the_pilots` in `tests/cli/test_homes.py`.
