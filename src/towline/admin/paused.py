"""`rollout.json`: the jobs that `apply` has held, and the sites that it has drained.

It is written before either is done, and removed once both are undone. So a run that follows an interrupted one
undoes them, and never takes them for a user's. How far a change has got is not written here: the sites are asked.
"""

import msgspec

from towline.admin.visit import Tell
from towline.client import Client
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.protocol.base import JobId, Refusal

_FILE, _EARLIER_FILE = "rollout.json", "upgrade.json"


class Paused(msgspec.Struct):
    held: list[JobId] = []
    drained: list[str] = []


def read_paused(home: Home) -> Paused:
    for file in (home.path / _FILE, home.path / _EARLIER_FILE):
        if file.exists():
            return msgspec.json.decode(file.read_bytes(), type=Paused)
    return Paused()


def write_paused(home: Home, paused: Paused) -> None:
    replace_file(home.path / _FILE, msgspec.json.encode(paused))


def _unsaved(sites: list[str], cause: object) -> Refusal:
    return Refusal(
        f"the jobs at {', '.join(sites)} could not be saved: {cause}\n"
        "With --no-hold the edit is applied anyway, and they go back to their newest checkpoints"
    )


def require_vacant(running: Home, sites: list[str], obstacle: str) -> None:
    """For when that obstacle keeps any job from being saved."""
    with Client(running.path) as client:
        placed = (job for job in client.jobs(unended=True) if job.incarnations and job.state != "queued")
        on_pilots = (job for job in placed if job.lead or job.exit_status is None)  # not one that only delivers
        if any(job.incarnations[-1].sites.keys() & sites for job in on_pilots):
            raise _unsaved(sites, obstacle)


def vacate(home: Home, running: Home, sites: list[str], tell: Tell) -> None:
    """Saves and holds the jobs at those sites, and keeps others from starting there.

    `running` is a home with the file that the coordinators run with, as it is for `resume`.
    """
    paused = read_paused(home)
    try:
        with Client(running.path) as client:
            undrained = [each.name for each in client.sites() if each.name in sites and not each.draining]
            paused.drained += undrained
            write_paused(home, paused)
            for name in undrained:
                client.drain(name)
            begun = [job for job in client.jobs(unended=True) if job.incarnations]
            if there := [job for job in begun if job.incarnations[-1].sites.keys() & sites]:
                paused.held += [job.id for job in there if not job.held]
                write_paused(home, paused)
                client.hold([job.id for job in there], lambda job: tell(f"waiting for job {job.id}: {job.reason}"))
    except (Refusal, OSError) as error:
        raise _unsaved(sites, error) from None


def resume(home: Home, running: Home) -> None:
    """A site that has left stays listed, since the coordinator would remember its drain if it came back."""
    paused = read_paused(home)
    present = [name for name in paused.drained if name in running.deployment.sites]
    if paused.held or present:
        with Client(running.path) as client:
            for name in present:
                client.drain(name, draining=False)
            # Also those that do not read `held`, since a hold is not shown until it is recorded at two sites.
            if ids := {job.id for job in client.jobs(unended=True)}.intersection(paused.held):
                client.release(sorted(ids))
    (home.path / _EARLIER_FILE).unlink(missing_ok=True)
    if left := sorted(set(paused.drained) - set(present)):
        write_paused(home, Paused(drained=left))
    else:
        (home.path / _FILE).unlink(missing_ok=True)
