# A step forward of the coordinator's clock was billed, and closed a site

Found by a model checking a record of requests under faults. The clock stepped an hour, and the coordinator restarted while a pilot ran. `usage` billed that
hour, and the job then waited for a budget of which it had used under one per cent.

**Cause.** Bills are differences of stored Unix times. A step back between two terms shows at once, but one forward looks like an outage.

**Fix.** The agent says how long ago a pilot's proxies began, which they count on a steady clock. If the record has the pilot running from over a lease
before that, the difference is a step, and the times of the pilot and its jobs move by it. It is never taken for more than the gaps between terms
since the pilot was last checked. The first fix went by the last gap alone, and a model that tried to break it restarted twice before the agent was heard.
The same moves `launched_at`, which a step back had left alone.

**Options.** `launched_ago_s` was there already, but a restarted agent may count it from its own start. A real outage would then pass for a step, and go unbilled.

**Test.** `test_a_step_of_the_clock_before_a_restart_is_not_billed` in `tests/coordinator/test_pilot_accounts.py`.
