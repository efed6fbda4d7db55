# Adding a site with older processors changed a job's last bits

Found by a model that ran the known bugs. The same submission printed another checksum on the same node, once a site without FMA had been added.

**Cause.** A job's baseline was what all its known sites had at its first launch, and glibc picks its code by that. So it also changed when a site was
removed, when a site's first pilot showed its processors, and when an edit of `node_limit` made another vendor the larger.

**Fix.** The coordinator remembers the baseline of each command, also after its jobs are removed, and a repeat keeps it. `why` names the sites that this
closes, and how to start afresh. If the sites that suit it can no longer hold the job, the same bits cannot be had: it gets a new baseline, and `history` says so.

**Cost.** A command that has run does not use a later site that lacks one of its features, until its `--site` options change. Each first launch stores a
row of about 400 bytes, and 10,000 are kept.

| Not chosen | Why |
|---|---|
| One baseline for the deployment, for good | A site whose first pilot comes after the first job would never run anything. |
| Hiding FMA from all jobs | It is slower, and differs from `mpiexec`. |
| Telling commands apart by their files or folder | A run changes its own inputs, and a run in a copy of the folder is just what people compare. |
| One baseline for all members of an array | The members that wait would keep off each site that starts a pilot after the first. |

**Tests.** `tests/cli/test_processors.py`, and `test_a_repeat_...` in `tests/scheduler/test_placement.py`.
