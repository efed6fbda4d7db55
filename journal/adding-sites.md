# A site in one command

The tutorial took over 20 commands on three machines to reach two clusters, and went round twice, because only `doctor` could name a far
partition's limits. Now `add-site` does it all, and `apply` does what `docs/operations.md` asks for after an edit or an upgrade. The code is in `admin/`.

## Getting the same release there

| Option | Verdict |
|---|---|
| `pip install` at the site | Towline is on no index, login nodes often have no internet, and Debian's Python lacks pip. |
| Copy a folder of wheels, as the tutorial did | An installed wheel is gone, and the folder suits one Python only. |
| Send the caller's interpreter too | A distribution's Python needs that distribution's glibc and OpenSSL. Not built. |
| `pip download --python-version` for everything | pip judges markers by the Python that runs it, so a site with an older Python would lack backports. |
| **Walk the requirements, send what is installed if its tags fit, and download the rest here** | Chosen. With the same Python it needs no network at all. |

The archive is 92 MB. On a loaded machine a first site took 21 s without its test pilot. It took 31 s, under a heavier load, while all libraries were
compiled ahead; now only Towline is. Towline's C is never rebuilt, so a site whose glibc is older than the build needs is refused.

A release is named by a hash of its files, since every build is "0.1.0". The libraries' versions are left out of that hash, or an unrelated
`pip install` would turn the next edit into an upgrade that holds all jobs.

Each attempt fills a new folder, and a link is made last. A lock was the first idea, but an attempt whose laptop has gone to sleep would hold it for hours.

## One login for the whole change

Each site gets one ssh session, with requests as lines on its stdin. All are opened before anything changes. With a command for each step, a login could
expire half way through an upgrade, and a name that stands for several login nodes would reach a different one each time. Credentials travel on that stdin.

## Holding jobs with a release that is gone

An upgrade must hold the jobs with the old release, which the user has just replaced. The sites still have it, but using it there would take the admin's key to
a site. So the admin's home keeps a copy of the package that the sites run. The jobs that the upgrade holds are written down first, so that it releases
only those. Old pilots are cancelled, since they would hold nodes for `orphan_s`. The new coordinator may place a job on one before it hears of that:
in one run the job was running again, and checkpointed, 19 s after the upgrade.

## Routes

A port that takes a connection proves little, since a private address may be another host's. So the new site answers on its gateways' ports with a random
token, and the coordinator's site looks for it. A closed first site is refused, because clients do not run `via` themselves.

## Restarts

A site restarts as a whole. Restarting single daemons would need the supervisor to know which file each has read. The settings that other sites do *not* read are
listed, so a new setting restarts everything until someone shows that it need not. `wall_limit_s` looks private to its site, but every pilot reads it.

## Wrong guesses

- `doctor` on the caller's machine checked the queue there whenever that was the login node, without the site's profile and `--setup` lines. The site now checks its own host.
- Start-up files print before the first reply, so the site begins with a fixed line.

## Not tried

A real PBS, and daemons on a second login node.

## What came later

`apply` at first knew only the file that it wanted. [Safe changes](safe-changes.md) has what that lost, and the design that replaced it.
One suspicion of a model that read the code is left: if an adopted site's `up` fails and its file is unchanged, its daemons stay stopped, with the error shown.
