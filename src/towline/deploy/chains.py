"""What `towline up` and `down` do at a site whose daemons run in a chain of batch jobs."""

import asyncio
import contextlib
from collections.abc import Coroutine, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from towline.host import supervisor
from towline.host.backoff import growing_waits
from towline.host.clock import now_s
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.services import Service, services
from towline.host.toml import read_toml
from towline.host.turns import Turns
from towline.net import credentials, sockets
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.providers import Listed
from towline.protocol.strict_sites import Turn
from towline.site.chain.jobs import STANDBY, Jobs, live, of_kind, standbys, turn_of
from towline.site.chain.life import Life, doubt_about, end_the_dead, probe
from towline.site.providers.base import QueueError

_ANSWER_WITHIN_S = 10.0
_QUEUED_FOR_S, _START_WITHIN_S, _STOP_WITHIN_S = 30.0, 900.0, 180.0
T = TypeVar("T")


def is_at_site(home: Home, site: str) -> bool:
    """Whether this home is the site's own, in which case any of its login nodes can start the chain."""
    if home.deployment.sites[site].daemons != "batch":
        return False
    return Turns(home, site).folder.exists() or all(each.site in ("", site) for each in credentials.held(home))


def start_chains(home: Home, chosen: Sequence[Service], nodes_off: Sequence[str]) -> Iterator[str]:
    """Starts or mends those of the chosen daemons' sites, and yields what to say.

    For a site that has gone back to its login node, it makes sure that no job is left.
    """
    everywhere = [Turns(home, site) for site in dict.fromkeys(service.site for service in chosen)]
    for node in nodes_off:
        yield _run(_give_up(node, [turns for turns in everywhere if turns.folder.exists()]))
    for turns in everywhere:
        if home.deployment.sites[turns.site].daemons == "batch":
            supervisor.refuse_if_staying_down(home, chosen)
            yield _run(_start(turns))
        elif turns.wanted.exists():
            raise Refusal(f"the daemons of {turns.site} were started in batch jobs: run `towline down` first")
        elif turns.folder.exists() and (left := asyncio.run(end_the_dead(turns, _ANSWER_WITHIN_S))):
            raise Refusal(doubt_about(left[0], turns.site))


def hand_over(turns: Turns) -> None:
    """Queues a job that takes over with the home's present file. The one that runs goes on until then."""
    _run(_start(turns, replaces=True))


def has_standby(turns: Turns) -> bool:
    """Queues a standby if there is none, and returns whether it soon runs. The next start or hand-over calls it."""
    return _run(_await_standby(turns))


def started_chains(home: Home) -> list[Turns]:
    """Each with the deployment that it was started with, since an edit is copied in before `down`."""
    found = []
    for turns in Turns.all_in(home):
        if turns.started_with.exists():
            (started := Home(home.path)).deployment = read_toml(turns.started_with, Deployment)
            found.append(Turns(started, turns.site))
    return found


def stop_chains(home: Home) -> bool:
    """Returns whether there were any, once none has a job in the queue."""
    for turns in (started := started_chains(home)):
        _run(_stop(turns))
    return bool(started)


async def awake_turn(turns: Turns) -> Turn | None:
    turn = turns.newest() if turns.folder.exists() else None
    is_awake = turn and turn in turns.unended() and await probe(turns, turn, _ANSWER_WITHIN_S) is Life.AWAKE
    return turn if is_awake else None


def _run(work: Coroutine[None, None, T]) -> T:
    try:
        return asyncio.run(work)
    except QueueError as error:
        raise Refusal(f"the queue, in which the daemons run, says: {error}") from None


async def _give_up(node: str, everywhere: Sequence[Turns]) -> str:
    there = [(turns, turn) for turns in everywhere for turn in turns.unended() if turn.host == node]
    for turns, turn in there:
        if await probe(turns, turn, _ANSWER_WITHIN_S) in (Life.AWAKE, Life.FROZEN):
            raise Refusal(f"{node} is not off: the daemons' {turn} still takes connections")
        turns.end(turn)
    return f"the daemons no longer wait for {node}" if there else f"the daemons wait for no node called {node}"


async def _start(turns: Turns, *, replaces: bool = False) -> str:
    jobs = Jobs(turns.home, turns.site)
    listing = await jobs.poll()
    if not replaces and turns.wanted.exists() and (turn := await awake_turn(turns)):
        await jobs.queue_successors(turn, listing)
        return f"the daemons of {turns.site} already run, in {turn}. After an edit: towline down, then towline up"
    number = turns.newest_number() if turns.folder.exists() else 0
    if any(turn_of(job) > number for job in live(listing)):
        raise Refusal(
            f"the daemons of {turns.site} run from another home than {turns.home.path}: run `towline down` in that one,"
            " or cancel the queue's jobs that are named towline-daemons-*"
        )
    await _prepare(turns)
    waiting = _uncalled(turns, listing) or live(of_kind(listing, number, "first") + of_kind(listing, number, STANDBY))
    if waiting and waiting[0] in standbys(listing):
        turns.call(waiting[0].id)
    first, began_s = waiting[0].id if waiting else await jobs.submit(number, "first"), now_s()
    for wait_s in growing_waits(5.0):
        await asyncio.sleep(0.25 + wait_s)
        if (turn := turns.newest()) and turn.number > number:
            serve = await asyncio.gather(*(sockets.listens(each, Path()) for each in turn.addresses.values()))
            if all(serve) or turn.problem:
                return f"the daemons of {turns.site} run in {turn}" + f", but {turn.problem}" * bool(turn.problem)
            if now_s() > began_s + _QUEUED_FOR_S + _STOP_WITHIN_S:
                break
        elif job := next((each for each in await jobs.poll() if each.id == first), None):
            if job.state == "ended" and turns.newest_number() == number:
                await jobs.cancel([job])
                raise Refusal(f"the daemons' job did not start them: {job.detail}")
            if job.state == "queued" and now_s() > began_s + _QUEUED_FOR_S:
                return f"the daemons of {turns.site} will start with their job, which is queued: {job.detail or '-'}"
        if now_s() > began_s + _START_WITHIN_S:
            break
    raise Refusal(f"the daemons of {turns.site} are still starting, and are left to: see {turns.home.path / 'logs'}")


def _uncalled(turns: Turns, listing: list[Listed]) -> list[Listed]:
    return [job for job in standbys(listing) if not turns.is_called(job.id)]


async def _await_standby(turns: Turns) -> bool:
    jobs, began_s = Jobs(turns.home, turns.site), now_s()
    turns.folder.mkdir(exist_ok=True)
    waiting = _uncalled(turns, await jobs.poll())
    name = waiting[0].id if waiting else await jobs.submit(turns.newest_number(), STANDBY)
    for wait_s in growing_waits(5.0):
        job = next((each for each in await jobs.poll() if each.id == name), None)
        if job and job.state == "ended":
            raise Refusal(f"the daemons' next job did not start: {job.detail}")
        if job and job.state == "running":
            return True
        if now_s() > began_s + _QUEUED_FOR_S:
            break
        await asyncio.sleep(0.25 + wait_s)
    return False


async def _prepare(turns: Turns) -> None:
    home = turns.home
    deployments = [home.deployment, *supervisor.running_deployments(home)]  # an edit may have changed the addresses
    for service in (service for deployment in deployments for service in services(deployment)):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1.0):
                if service.site == turns.site and await sockets.listens(service.address, home.path):
                    raise Refusal(f"{service.name} seems to run at {service.address}: run `towline down` there first")
    home.make_private("run")
    home.make_private("logs")
    turns.folder.mkdir(exist_ok=True)
    if not (turns.wanted.exists() and turns.started_with.exists()):  # else the job that takes over writes it
        replace_file(turns.started_with, home.file.read_bytes())
    if home.deployment.sites[turns.site].via:
        (signpost := Path.home() / turns.signpost).parent.mkdir(parents=True, exist_ok=True)
        signpost.unlink(missing_ok=True)
        signpost.symlink_to(turns.folder)
    turns.wanted.touch()


async def _stop(turns: Turns) -> None:
    """A job that slips past this finds that it is not wanted, and ends at once."""
    jobs, began_s, empty_looks = Jobs(turns.home, turns.site), now_s(), 0
    turns.wanted.unlink(missing_ok=True)
    for wait_s in growing_waits(3.0):
        listing = await jobs.poll()
        if turns.spares_standby.exists():
            listing = [job for job in listing if job not in _uncalled(turns, listing)]
        is_late = now_s() > began_s + 2 * supervisor.GRACE_S  # until then, the running one may end in good order
        await jobs.cancel([job for job in listing if is_late or job.state != "running"])
        if (empty_looks := 0 if live(listing) else empty_looks + 1) == 2:
            break
        if live(listing) and now_s() > began_s + _STOP_WITHIN_S:
            raise Refusal(f"the daemons' jobs are cancelled, but the queue has yet to end {len(live(listing))} of them")
        await asyncio.sleep(0.25 + wait_s)
    with contextlib.suppress(OSError):  # now, while their nodes are sure to answer
        await end_the_dead(turns, _ANSWER_WITHIN_S)
    turns.started_with.unlink()
