# With two sites, one's dead agent stopped the other's jobs at their next move

Found by a model that checked a record of requests against the promises. Both stores were well, but no cut was copied, despite `--max-uncopied`. After its wall limit the job
stayed queued beside an idle pilot.

**Cause.** The scheduler sent no copy to a site whose agent was silent, so no cut could count. Its rule for running again without one goes by the stores alone, and never applied.

**Fix.** That of [dead-agent-drops-a-cut-in-a-sound-store](dead-agent-drops-a-cut-in-a-sound-store.md). A store that takes writes is a target even with a server down.

**Test.** `test_a_sound_store_whose_agent_is_away_takes_a_copy_...` in `tests/scheduler/test_transfers.py`.
