# One dead name server of two stops the service

**Fixed.** A model testing the core found it. With the first of two name servers down, every look-up took 5 s and succeeded, and no command was answered.

A dial to the coordinator has 5 s in all, and each retry looked the name up anew. An answer that took over a second is now kept for a minute, so the next try has it at once. Quick answers are not kept, so with sound name servers a host that has moved is found as soon as before.
Leaving the look-up out of each dial's limit was the other way. It would lengthen the limits on which a failover rests, at every hop.

Test: `tests/net/test_host_names.py`, `test_only_a_slow_answer_is_kept_for_the_retries`. The finder's case, with real name servers, passes.
