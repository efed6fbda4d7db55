# An error page from EC2's API killed the agent at every poll

Found by a model testing the connectors. A 503 that was not XML ended the agent 28 times in 95 s, and the jobs on its healthy workers
paused.

**Cause.** botocore's `ResponseParserError` has no base in common with its other errors, and any unexpected error of a provider ended the
agent.

**Fix.** Whatever any provider raises is a problem of the queue, which `sites` shows.

**Test.** `test_the_agent_outlives_any_error_of_its_provider` in `tests/site/test_odd_answers.py`, and `test_a_reply_that_is_not_xml_...` in
`tests/site/test_ec2.py`.
