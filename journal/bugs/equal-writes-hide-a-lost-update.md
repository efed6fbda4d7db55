# Equal writes hide a lost update

Open. Two jobs of the stand-ins each add 1 to a counter that holds 0. Both read `COMPLETED`, and it holds 1.

**Cause.** A fetch sets a file aside only if its content differs.

**Why it is open.** Members that each write the same grid or settings look the same, and are far more common. Only a record of what a job has read could tell them apart.
Under Slurm too such jobs lose the update if they run at once without a lock.
