"""Holds the jobs for an upgrade.

Daemons refuse a client of another release, and by then the user has installed the new one. So the admin's home keeps a
copy of the release that its sites run, and that copy does the holding. No person's credential goes to a site.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from towline.admin.paused import read_paused, write_paused
from towline.admin.release import own_files
from towline.admin.visit import Tell
from towline.host.home import Home
from towline.protocol.base import JobId, Refusal

WITHOUT_HOLD = "With --no-hold it upgrades anyway, and jobs go back to their newest checkpoints"
# Later releases run this with this one's package, so it may use only the documented Python interface.
# The `hold` of 1d6c495b never returns for a job that only awaits its delivery, so it is begun again without that job.
_IN_OLD_RELEASE = """
import sys
from towline.client import Client, Refusal

class HasEnded(Exception):
    pass

def has_ended(job):
    return bool(getattr(job.cause, "ended_job", None))

def on_trouble(job):
    if has_ended(job):
        raise HasEnded
    print("towline-waits", f"job {job.id}:", *job.reason.split(), flush=True)

try:
    with Client(sys.argv[1]) as client:
        wanted, jobs = set(sys.stdin.read().split()), client.jobs(unended=True)
        print("towline-unheld", *(job.id for job in jobs if not job.held))
        failures = {job.id: job.failed_saves for job in jobs if job.id in wanted or (wanted and job.held)}
        while ids := [job.id for job in jobs if job.id in failures and not has_ended(job)]:
            try:
                client.hold(ids, on_trouble)
                break
            except HasEnded:
                jobs = client.jobs(ids, missing_ok=True)
            if lost := [job.id for job in jobs if job.failed_saves > failures[job.id]]:
                sys.exit(f"job {', '.join(lost)} stopped before its newest work could be saved")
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


def hold_jobs(home: Home, running: Home, old_release: str, tell: Tell) -> None:
    """Returns once every job is saved, including those that were submitted meanwhile.

    `running` is a home with the file that the sites run with.
    """
    paused = read_paused(home)

    def hold(ids: list[JobId]) -> list[JobId]:
        """Returns the jobs that were not held before."""
        unheld, said = list[JobId](), ""
        with subprocess.Popen(
            [sys.executable, "-P", "-c", _IN_OLD_RELEASE, running.path],
            env={**os.environ, "PYTHONPATH": str(home.path / "releases" / old_release)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as process:
            assert process.stdin and process.stdout
            with contextlib.suppress(BrokenPipeError), process.stdin:
                process.stdin.write(" ".join(ids))
            for line in process.stdout:
                match line.split():
                    case ["towline-unheld", *names]:
                        unheld = names
                    case ["towline-waits", *words]:
                        tell(f"waiting for {' '.join(words)}")
                    case _:
                        said += line
        if process.returncode:
            raise Refusal(
                f"the jobs could not be saved, so no site has been upgraded: {said.strip()[-1000:]}\n"
                + "Jobs stay held until `towline apply` has been run again. " * bool(paused.held)
                + WITHOUT_HOLD
            )
        return unheld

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
