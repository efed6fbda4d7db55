# Under the documented `ulimit -v`, small jobs failed at a `local` site

Found by a model following up leads on the coordinator, the stores and the operator's procedures. Three of four shell jobs failed with
"Cannot allocate memory".

**Cause.** A local proxy inherits the agent's limit. Each of its threads reserved a heap and a stack, 72 MB, which the daemons had learned
to avoid and the proxy had not.

**Fix.** The proxy fits its threads to a limit as the daemons do, and the provider lifts a soft limit, which is not meant for jobs.

**Test.** `test_a_local_pilot_does_not_inherit_a_soft_limit_...` in `tests/site/test_odd_answers.py`.
