# A QOS that denied wide pilots kept every job off an idle cluster

Found by a model testing the operator's side, with `MaxTRESPerJob=node=2`, `Flags=DenyOnLimit` and a job of four nodes.

**Cause.** The width that Slurm allows was learnt only from pending pilots. After a refusal by `sbatch`, only shorter times were tried.

**Fix.** A refusal for a limit on size now carries the width to try, through the agent to the scheduler: half for a QOS's or an account's limit, twice for a QOS's minimum, and the partition's own limits where Slurm enforces those at once. When shorter times fail too, the last refusal counts, since a pilot may be both too long and too wide.

**Test.** `tests/site/test_pilot_widths.py`. The original case was rerun against a real Slurm with accounting. The other wordings were tried only against a mock.

**Cost.** Halving may end below the limit, which makes more and narrower pilots.
