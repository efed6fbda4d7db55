# `doctor` advised `notice_s = 0` where Slurm preempts by QOS

Found by a model following up leads on the coordinator, the stores and the operator's procedures. The QOS had a grace of 120 s, as the file
said.

**Cause.** The grace was read only from the partition.

**Fix.** Under `preempt/qos` it is read from the provider's QOS with `sacctmgr`. If that cannot be done, there is no advice on it.

**Test.** `test_the_grace_of_a_preemption_by_qos_...` in `tests/site/test_odd_answers.py`.
