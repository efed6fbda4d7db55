# A silent EC2 API held up launches on healthy workers

Found by a model following up leads on the coordinator, the stores and the operator's procedures. On a host of two processors, a placed job
took 86 s to start.

**Cause.** Eight requests filled asyncio's six threads. A launch waits for the agent's state to be written, which waited for a thread.

**Fix.** The provider has threads of its own.

**Test.** `test_a_reply_that_is_not_xml_...` in `tests/site/test_ec2.py`.
