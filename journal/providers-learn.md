# Providers learn from refusals

**Problem.** Three faults each kept a job queued for good while the site had room: a limit in core-minutes, an EC2 zone that accepted launches and then ended them, and
AWS keys that had been renewed in their file. In each, the provider asked for the same thing again.

## Slurm and PBS

| Option | Result |
|---|---|
| Read the limit, from `sacctmgr` or `scontrol show assoc_mgr` | Not built. A limit can sit on any parent account, on the QOS or on the partition's QOS, in any resource, and `PrivateData` hides most of them. |
| Halve the pilot, and wait 150 s for Slurm's next reason, as for a QOS's wall limit | By reckoning, 12 h to 3 h takes over 150 s, and each further halving as long again. |
| Halve it, and read the reason just after the edit | **Chosen.** If Slurm has dropped the old reason, any later one is news, so there is nothing to wait for. |

On the real Slurm 22.05 with accounting, a partition of 12 h and a limit of 600 core-minutes, the job completed 27 s after the cluster's start, on a pilot of 3 h. The same
held for an account with 600 core-minutes left. Before, it was still queued after 200 s. Halving can give a pilot only just over half as long as is allowed.

What is left of an allocation changes as other jobs end, so that length is kept for an hour and not a day. A limit on running minutes always passes in the end, so it never refuses a pilot.

A refusal by `sbatch` or `qsub` does not say which limit was broken. The pilot is halved down to ten minutes, and a length is learned only if it is accepted. Words about the number of
jobs are left out, since a retry that happened to succeed would teach a false length.

PBS says "would conflict with reservation or top job" of any job that cannot backfill, so that shortens nothing. The same goes for Slurm's "May be reserved for other job".
PBS has met only a fake.

## EC2

A pair of instance type and subnet that fails in any way goes to the end of the order for 15 minutes. A longer list of error codes would not have helped, since a launch can
succeed and its instance end a moment later. So a pair counts as failed if its worker ends before it has taken its credential. With the first subnet failing so, a job ran
after two launches. Before, 150 s of launches had all gone to that subnet.

## Keys

A client is made again when the credentials or the configuration file has changed, which costs two `stat` calls a request. Making it again after an error was the other option. That needs a list of
the codes for an expired key, which differ between EC2, S3 and its imitations, and it fails one request first.
