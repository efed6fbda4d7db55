# Going from one coordinator to three and back revived jobs that had been given up

A model testing the operator's tools saw it once, and another reproduced it on real daemons. After the second `accept-loss`, `status` listed the first
coordinator's jobs, with their data destroyed.

**Cause.** Replicas keep no mirrors, so the lone coordinator's stayed in the stores, under the same id. The next lone coordinator took them for its own last records.

**Fix.** A store remembers that its newest leader was a replica, and tells a lone coordinator that term. Mirrors from before it count as empty. No term
begins on a disk from before it either: such records could pass for a harmless loss while no agent answered, and the replicas' jobs would be collected.

| Option | Verdict |
|---|---|
| A store deletes its mirror when its `deployment.toml` lists several coordinators | Undoing the edit must lose nothing. |
| It deletes it once it has admitted a replica | A store that was down all that time would still revive the jobs. |
| Replicas overwrite each mirror with empty records | Those would also outrank, and overwrite, the first coordinator's own disk. |

**A failed try.** With the term alone, the empty records began above the replicas' term. `accept-loss` counted the skips that they lacked by the term, so it skipped too
little, and the agents halted it again. It now counts by the revision.

**Test.** The two tests that end in `..._before_the_deployment_had_replicas`, and `test_empty_records_skip_all_...`, in `tests/coordinator/test_whose_records.py`.
