# Tests of chains that were changed

| Test | Why | What holds now |
|---|---|---|
| `test_a_side_job_stays_until_its_chain_has_had_it_but_a_drivers_job_may_go` | It required a refusal that rested on a guess. | Two tests: the next leg gets a removed side job's row, and a removal is refused only for a waiting job. |
| `test_a_rerun_is_refused_that_would_need_a_leg_which_is_left_out` | That refusal was a bug. | The follower needs the new leg, and fails if the chain does not submit it. |
| `signal_ranks` in `tests/simulation/events.py` | It excused a signal without a handler after a lost disk. | No excuse. |

A second reader compared each with the test that it replaced.

- The first is as strict. The old refusal only served to get the row to the next leg, and that is still demanded, now after the removal. A driver's job may still be removed while another runs.
- The second is stricter. It checks the new dependency across a failover, and both ways in which the follower must fail.
- The third is stricter, since an excuse went and nothing else changed.
