# What a first use found

Every part had tests, and the tutorial had never been followed. It was followed as an unprivileged user from a built wheel, first in
the lab and then on two private Slurm 22.05 clusters, and each procedure of `docs/operations.md` was tried there with jobs running.
The lab part worked as written. Almost all that failed was on a path that starts with a mistake or a restart.

| Seen | Cause | Chosen, and what else was weighed |
|---|---|---|
| `pip install` failed on the login nodes | They had no route to an index, as at many centres | Carry the dependencies' wheels too (70 MB). That ties them to one version of Python, so the tutorial says how to fall back. |
| `doctor` waited ten minutes on a queue that refused every pilot | It reported only a problem that differed from the one that it first saw, and first looked after it had submitted | Look first. An old problem counts once the agent must have tried again. Failing on any old problem at once would condemn a site that was just mended. |
| After a restart a pilot stayed `queued`, in no queue | The agent acknowledged requests at once, but saved them up to a second later; the coordinator waits `patience_s` for a pilot that a hello leaves out | Save at once. Holding the acknowledgement until the write ends would close the last milliseconds, but a full disk would then hide every pilot. The first guess, that the agent's two polls were slow, was wrong: it had never heard of the pilot. |
| By reading: with only the supervisor killed, `up` could not bind and `down` could find nothing | Daemons outlived it | They die with it, and cron's `up` brings all back. Adopting them keeps them up, but needs a record of processes that survives pid reuse. |
| With nothing running, `doctor` gave ten failures, naming another site's gateway | Every route passes a gateway, and the last one tried spoke for all | Try gateways first, and stop if none answers. |
| A restored backup refused every command | Agents remember newer epochs, as designed | The procedure now ends with `accept-loss`. |
| After a store moved, a running pilot saved no checkpoint | Pilots read `deployment.toml` once | Drain first. Sending pilots the new file would be better, and is not built. |
| After new credentials, old pilots held their nodes | A pilot's name in the queue is derived from the authority | Drain first. They end themselves after `orphan_s` in any case. |
| "Restart one daemon at a time" could not be done | The supervisor starts and stops a host's daemons together | Upgrade a host at a time. A job that spanned both clusters kept its epoch through that. |

`tests/install/test_tutorial.py` now runs the tutorial's own blocks, with only the host names and `scp` replaced.

## Where a short run's time went

`run -n 4 hello` was one chain: the command's imports (0.4 s), the supervisor (0.13), the coordinator (0.35), two waits for a 0.2 s retry, the
pilot's imports (0.42), the ranks (0.25), and Python freeing its objects in every process (0.4). On a busy machine, 2.34 s in all.

Three changes, read off one trace before and one after, took it to 1.68 s. The pilot starts beside the daemons, and the agent finds it (0.43 s). Retries
begin at 20 ms (0.1 s). Daemons and pilots end with `os._exit` once everything is closed (0.15 s). What is left is almost all imports. A process that
stays behind and forks would remove those, but `run` promises to leave nothing.

On an idle machine of 8 cores it later took 1.03 to 1.05 s. Starting the daemons before the job is examined, and ending the supervisor with `os._exit`,
made that 0.96 to 0.98.

The first job after `down` took 26 s, because the agent remembered a pilot and waited for its silence to be explained. The local provider looks at the
processes themselves, so a pilot that it does not find is now ended at once.
