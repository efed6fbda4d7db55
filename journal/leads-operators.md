# Leads on the operator's tools

Testers had suspected these, with no case. A model tried each.

| Lead | Result |
|---|---|
| EC2's user data holds every provider's `env` | Fixed. It held the whole `deployment.toml`, so a token for another site's queue was open to every reader of the cloud account. It now lacks the other sites' providers, and comments. The worker's own set-up lines must still be there. `tests/site/test_ec2.py` |
| `down` fails on a broken `deployment.toml` | Fixed. It exited 1 and left the daemons running. It reads the copy that they started with. If there is none, as when an earlier release started them, it stops them and says that it could not checkpoint `local` jobs first. `tests/cli/test_homes.py` |
| `systemctl stop` takes no cut at a `local` site | Fixed, in the manual's unit, by `ExecStop`. The supervisor cannot do it, since systemd signals every process at once. Tried with no systemd: SIGTERM to all of `up --foreground` left no checkpoint, and `down` left one. A unit that is installed already needs the two new lines. |
| `doctor` takes a passing problem for a refusal | Fixed. Any new problem of a site failed the trial at once, as when one `sbatch` timed out. Now it takes a pilot that was refused or never ran, or a problem that outlasts `patience_s`. That time-out also stayed the site's problem until a pilot ran, which may be hours: it now ends when the queue lists a pilot. `tests/site/test_doctor.py`, `test_pilots.py` |
| A repeated `signal` request reports jobs that it never reached | Fixed. The repeat was answered with every job that had ever had a signal. The jobs that a request missed are now stored with it. `tests/coordinator/test_repeats.py` |
| A job that must span is stopped as too slow again and again, and put back where it was | Repeats, and is not changed: see below. |

## The job that tries one pair of sites after another

Tried on the scheduler alone: 7 ranks, sites of 4 slots, and an hour in which every pair is slower than its estimate.

| Sites | Stops, at 4 times slower | At 30 times, with measurements that vary twofold |
|---|---|---|
| 3 | 1 | 2 |
| 4 | 2 | 3 |
| 8 | 6 | 8 |

An untried pair looks better than a measured one, so each is tried once, for about 3 s, and left by a checkpoint. Then the job stays, or
goes back to the least bad. That ends by itself, loses no work and breaks no promise. Believing that untried pairs are as slow would save
those moves, but would keep a job on a bad link for its whole run when another pair is fast.

## Not tried

A `before` step whose helper keeps its stdout open holds the ranks back while `status`
says `running`.
