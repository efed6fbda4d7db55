"""Holds the jobs for an upgrade, and releases those same jobs afterwards.

Daemons refuse a client of another release, and by then the user has installed the new one. So the admin's home keeps a
copy of the release that its sites run, and that copy does the holding. No person's credential goes to a site.

`upgrade.json` is written before any job is held, and removed once they are released. So an upgrade that was
interrupted goes on where it stopped, and never takes its own holds for a user's.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from towline.admin.release import own_files
from towline.client import Client
from towline.host.disk import replace_file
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


class Upgrade(msgspec.Struct):
    held: list[JobId] = []  # by the upgrade, and not by their users
    has_begun_to_stop: bool = False


def read_upgrade(home: Home) -> Upgrade | None:
    file = home.path / "upgrade.json"
    return msgspec.json.decode(file.read_bytes(), type=Upgrade) if file.exists() else None


def write_upgrade(home: Home, upgrade: Upgrade) -> None:
    replace_file(home.path / "upgrade.json", msgspec.json.encode(upgrade))


def keep_release(home: Home, release: str) -> None:
    if not (kept := home.make_private("releases") / release).exists():
        draft = Path(tempfile.mkdtemp(dir=kept.parent))
        for name, file in own_files().items():
            (draft / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, draft / name)
        draft.rename(kept)


def hold_jobs(home: Home, old_release: str, upgrade: Upgrade) -> None:
    """Returns once every job is saved, including those that were submitted meanwhile."""

    def hold(ids: list[JobId]) -> list[JobId]:
        """Returns the jobs that were not held before."""
        done = subprocess.run(
            [sys.executable, "-P", "-c", _IN_OLD_RELEASE, home.path],
            env={**os.environ, "PYTHONPATH": str(home.path / "releases" / old_release)},
            input=" ".join(ids),
            capture_output=True,
            text=True,
        )
        if done.returncode:
            raise Refusal(
                f"the jobs could not be saved, so no site has been upgraded: {done.stderr.strip()[-1000:]}\n"
                + "Jobs stay held until `towline apply` has been run again. " * bool(upgrade.held)
                + "With --no-hold it upgrades anyway, and jobs go back to their newest checkpoints"
            )
        return done.stdout.split()

    while True:
        news = set(hold([])).difference(upgrade.held)
        upgrade.held += sorted(news)
        if upgrade.held:
            write_upgrade(home, upgrade)
            hold(upgrade.held)
        if not news:
            return


def finish_upgrade(home: Home, release: str, upgrade: Upgrade) -> None:
    with Client(home.path) as client:
        if ids := {job.id for job in client.jobs(unended=True) if job.held}.intersection(upgrade.held):
            client.release(sorted(ids))
    (home.path / "upgrade.json").unlink(missing_ok=True)
    for kept in (home.path / "releases").iterdir():
        if kept.name != release:
            shutil.rmtree(kept)
