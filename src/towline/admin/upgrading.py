"""Holds the jobs for an upgrade.

Daemons refuse a client of another release, and by then the user has installed the new one. So the admin's home keeps a
copy of the release that its sites run, and that copy does the holding. No person's credential goes to a site.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from towline.admin.paused import read_paused, write_paused
from towline.admin.release import own_files
from towline.host.home import Home
from towline.protocol.base import JobId, Refusal

# Later releases run this with this one's package, so it may use only the documented Python interface.
_IN_OLD_RELEASE = """
import sys
from towline.client import Client, Refusal
try:
    with Client(sys.argv[1]) as client:
        wanted, jobs = set(sys.stdin.read().split()), client.jobs(unended=True)
        print(*(job.id for job in jobs if not job.held))
        if ids := [job.id for job in jobs if job.id in wanted or (wanted and job.held)]:
            client.hold(ids)
except (Refusal, OSError) as error:
    sys.exit(str(error))
"""


def keep_release(home: Home, release: str) -> None:
    if not (kept := home.make_private("releases") / release).exists():
        draft = Path(tempfile.mkdtemp(dir=kept.parent))
        for name, file in own_files().items():
            (draft / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, draft / name)
        draft.rename(kept)


def hold_jobs(home: Home, running: Home, old_release: str) -> None:
    """Returns once every job is saved, including those that were submitted meanwhile.

    `running` is a home with the file that the sites run with.
    """
    paused = read_paused(home)

    def hold(ids: list[JobId]) -> list[JobId]:
        """Returns the jobs that were not held before."""
        done = subprocess.run(
            [sys.executable, "-P", "-c", _IN_OLD_RELEASE, running.path],
            env={**os.environ, "PYTHONPATH": str(home.path / "releases" / old_release)},
            input=" ".join(ids),
            capture_output=True,
            text=True,
        )
        if done.returncode:
            raise Refusal(
                f"the jobs could not be saved, so no site has been upgraded: {done.stderr.strip()[-1000:]}\n"
                + "Jobs stay held until `towline apply` has been run again. " * bool(paused.held)
                + "With --no-hold it upgrades anyway, and jobs go back to their newest checkpoints"
            )
        return done.stdout.split()

    while True:
        news = set(hold([])).difference(paused.held)
        paused.held += sorted(news)
        if paused.held:
            write_paused(home, paused)
            hold(paused.held)
        if not news:
            return


def drop_other_releases(home: Home, release: str) -> None:
    for kept in (home.path / "releases").iterdir():
        if kept.name != release:
            shutil.rmtree(kept)
