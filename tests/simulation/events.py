"""Users who signal their jobs and put files into them, and the rule that each event takes effect exactly once.

The simulated program notes each event, with the step at which it came, among its files. So the notes roll back with
it, and end up in its output.
"""

import asyncio
import contextlib
import signal
from collections import defaultdict
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from tests.simulation.breach import require
from tests.simulation.program import EMPTY_LOG
from towline.coordinator.state.records import Job
from towline.protocol import api
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.gang import PlaceFiles
from towline.protocol.jobs import JobStatus
from towline.protocol.stops import DataDestroyed, TieLost
from towline.protocol.store import Hold
from towline.protocol.user_events import UserEvent
from towline.store.api import Reader, StoreError
from towline.store.client import StoreClient

if TYPE_CHECKING:
    from tests.simulation.ranks import HostedLaunch
    from tests.simulation.users import User
    from tests.simulation.world import World

PUTS = -2  # stands for a rank in the notes, which the first node keeps
HANDLER_STEP = 2  # a rank that has made fewer steps has no handler yet
Note = tuple[str, int]


class Puts:
    """Stands in for `pilot/files/owner/puts.py`."""

    def __init__(self, hosted: "HostedLaunch", reader: Reader) -> None:
        self._hosted, self._reader = hosted, reader

    async def plan(self, events: Sequence[UserEvent], checkpoint: Digest | None) -> list[PlaceFiles]:
        return [PlaceFiles(key=event.key, files=event.files or "", paths=[], time_ns=0) for event in events]

    async def place(self, put: PlaceFiles) -> None:
        await self._reader.get_manifest(put.files)
        if (hosted := self._hosted).index == 0:
            hosted.world.events.came(hosted, PUTS, (put.key, hosted.gang.steps))


def signal_ranks(hosted: "HostedLaunch", number: int) -> bool:
    live = {rank: each for rank, each in hosted.ranks.items() if rank in hosted.own_ranks and each.status is None}
    for rank, process in live.items():
        require(process.steps >= HANDLER_STEP, f"rank {rank} had no handler for a signal")
        hosted.world.events.came(hosted, rank, (str(number), process.steps))
    return bool(live)


def are_ready(hosted: "HostedLaunch") -> bool | None:
    live = [each for rank, each in hosted.ranks.items() if rank in hosted.own_ranks and each.status is None]
    return all(each.steps >= HANDLER_STEP for each in live) if live else None


class EventChecker:
    def __init__(self, world: "World") -> None:
        self._world = world
        self._longest: dict[JobId, dict[int, list[Note]]] = defaultdict(dict)  # all that any incarnation has had
        self.signals_sent: dict[JobId, int] = defaultdict(int)
        self.puts_promised: dict[JobId, set[str]] = defaultdict(set)

    @property
    def count(self) -> int:
        return sum(len(notes.get(0, ())) + len(notes.get(PUTS, ())) for notes in self._longest.values())

    def came(self, hosted: "HostedLaunch", rank: int, note: Note) -> None:
        job = hosted.launch.incarnation.job
        require(hosted.parked or not hosted.begun, f"job {job} got {note} while it ran")
        notes = hosted.events[rank] = [*hosted.events.get(rank, ()), note]
        earlier = self._longest[job].get(rank, [])
        agree = notes[: len(earlier)] == earlier[: len(notes)]
        require(agree, f"job {job} got {earlier}, and after a restart {notes}")
        self._longest[job][rank] = max(notes, earlier, key=len)

    def judge(self, job: Job) -> None:
        """Of one that has completed."""
        notes = self._world.stores.contents[job.output or ""].state.events
        start = self._world.stores.contents[job.branch_point.checkpoint.root].state.events if job.branch_point else {}
        same = notes == start | self._longest[job.id]
        require(same, f"job {job.id} once had the events {self._longest[job.id]}, but its output has {notes}")
        notes = {rank: each[len(start.get(rank, ())) :] for rank, each in notes.items()}  # without a parent's
        puts = [key for key, _ in notes.get(PUTS, ())]
        require(len(puts) == len(set(puts)), f"job {job.id} got a put twice")
        require(self.puts_promised[job.id] <= set(puts), f"job {job.id} lacks a put that had returned")
        require(len(notes.get(0, ())) <= self.signals_sent[job.id], f"job {job.id} got more signals than were sent")
        done = sum(event.state == "done" for event in job.events)
        require(done == len(puts) + len(notes.get(0, ())), f"job {job.id} misreports which events it has had")
        require(all(event.state in ("done", "missed") for event in job.events), f"job {job.id} left an event open")

    def excuses_failure(self, job: Job) -> bool:
        """Whether a fault has destroyed the files of a put, or the checkpoint that an event is tied to."""
        stores, counted = self._world.stores, self._world.checker.counted(job.id)
        ties = [event for event in job.events if event.checkpoint is not None]
        roots = [event.files for event in ties if event.files] + counted[-1:] * any(each.checkpoint for each in ties)
        return isinstance(job.state.cause, DataDestroyed | TieLost) and any(map(stores.was_destroyed, roots))


async def steer(world: "World", user: "User", store: StoreClient, job: JobId, count: int) -> None:
    """Sends events at random times, and repeats each request until it is answered."""

    async def insist(request: api.Request, reply: Any) -> Any:
        while True:
            with contextlib.suppress(TimeoutError):
                return await user.ask(request, reply)

    async def put(key: str) -> None:
        plan = await insist(api.BeginUpload(key=key), api.UploadPlan)
        if isinstance(plan, Refusal) or not plan.sites:
            return
        writer = store.writer(plan.sites[0], Hold.of_upload(plan.hold))
        files = await writer.put_manifest(f"{user.identity.name} {key}".encode())
        await writer.sync()
        await insist(api.PutFiles(key=key, ids=[job], files=files, what=key, uploaded_to=plan.sites[0]), type(None))
        while not isinstance(jobs := await insist(api.GetJobs(ids=[job]), list[JobStatus]), Refusal):
            event = next((each for each in jobs[0].events if each.key == plan.hold), None)
            if event is None or event.problem:
                return
            if event.state == "done" or (event.state, jobs[0].state) == ("tied", "queued"):
                return world.events.puts_promised[job].add(event.key)
            await asyncio.sleep(1.0)

    for index in range(count):
        await asyncio.sleep(world.kernel.random.expovariate(0.2))
        if _has_had_handlers(world, job) and world.kernel.chance(0.6):
            world.events.signals_sent[job] += 1
            number = world.kernel.random.choice([signal.SIGUSR1, signal.SIGUSR2])
            await insist(api.SendSignal(key=f"{job} {index}", ids=[job], number=number), list[JobId])
        else:
            with contextlib.suppress(StoreError):
                await put(f"{job} {index}")


def _has_had_handlers(world: "World", job: JobId) -> bool:
    def has_them(logs: dict[int, tuple[int, int]], ranks: Sequence[int]) -> bool:
        return all(logs.get(rank, EMPTY_LOG)[0] >= HANDLER_STEP for rank in ranks)

    return any(
        len(gang.hosted_launches) == len(gang.launch.nodes)
        and all(has_them(hosted.files, hosted.own_ranks) for hosted in gang.hosted_launches.values())
        for gang in world.gangs
        if gang.launch.incarnation.job == job
    )
