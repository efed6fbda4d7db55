# A running job that no longer suited its site crashed every term

Found by a model testing the operator's tools. After `slots_per_node` was lowered, nothing was placed or checkpointed anywhere.

**Cause.** The job was found on its old pilots, at a site that was no longer in its `per_node`, which a cost looked up.

**Fix.** A job may lie at such a site, or have no usable site at all, and every cost allows for that. It runs on. Pilots at a site that has lost its
agents are given up like those of a removed site.

**Test.** `tests/scheduler/test_stalls.py`, `..._under_an_edited_deployment_...`: 40 mixes of edits, site lists and later faults.
