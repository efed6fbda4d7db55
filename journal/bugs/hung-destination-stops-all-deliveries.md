# One hung destination stopped every delivery of its server

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** Sixteen members delivered to a mount that hung. Another job, with a sound destination, never completed.

**Cause.** A hung round kept its turn, its threads and its share of memory. Each round also resolved the links of all `deliver_roots`, so one hung
root stopped deliveries to the others.

**Fix.** A round that stalls gives back all that it shares. A root that the round may not need is resolved in another thread, and left behind if it
does not answer. [The design](../hung-reads-and-site-files.md) has the rest.

**Test.** `test_a_round_that_hangs_at_any_call_names_its_place_and_holds_up_no_other_job` in `tests/store/test_delivery_hangs.py`.
