# A step of the clock was still billed if two terms began before the agent was heard

Found by a model that tried to break the fix of [clock-step-spends-the-budget](clock-step-spends-the-budget.md).

**Cause.** That fix took a step for no more than the last gap between terms.

**Fix.** It goes by all the gaps since the pilot was last checked.

**Test.** `test_nor_is_one_that_two_terms_pass_over_before_the_agent_is_heard` in `tests/coordinator/test_pilot_accounts.py`.
