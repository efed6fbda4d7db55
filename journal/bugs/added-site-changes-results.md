# Adding a site with older processors changed a job's last bits

Found by a model that ran the known bugs. The same submission printed another checksum on the same node, once a site without FMA had been added.

Open. No change was tried, since each that we can see breaks something else. A job must give the same bits wherever it is placed. So after the edit it
either computes without FMA everywhere, and differs from its earlier runs, or may never run at the new site. Hiding FMA from all jobs from the start
would make them slower, and differ from `mpiexec`. Letting a user pin a baseline would be a new feature.

**Cause.** A job's baseline is what all its sites have at its first launch, and glibc picks its code by that. Naming the same sites with `--site` keeps
the baseline, and the bits.
