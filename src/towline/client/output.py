"""A job's stdout and stderr: what is committed, and live lines that restarts do not repeat."""

import asyncio
import collections
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass

import msgspec

from towline.client.replay import Replay
from towline.client.session import Session
from towline.client.snapshots import at_newest, open_snapshot
from towline.net.channel import Channel
from towline.net.handshake import OtherRelease
from towline.protocol.api import AwaitChange, Changes
from towline.protocol.base import Digest, Incarnation, JobId, Refusal
from towline.protocol.job_names import as_ranges
from towline.protocol.jobs import ENDED, IncarnationStatus, JobStatus
from towline.protocol.snapshot import Follow, Printed, RankOutput
from towline.store.api import Data

_CHUNKS_AHEAD = 16
_RETRY_S = 0.3


@dataclass(frozen=True)
class Line:
    """One or more whole lines from one rank; at the very end, perhaps an unfinished one.

    After a restart a rank may print other lines than it had. `replaces_bytes` then says how much of what was given for
    this stream belongs to the discarded run, counted from its end. `data` goes on from there, and may be empty.
    """

    job: JobId
    rank: int
    stderr: bool
    data: bytes
    replaces_bytes: int = 0


@dataclass(frozen=True)
class Restart:
    job: JobId
    incarnation: IncarnationStatus


async def committed(
    session: Session, job: JobStatus, wanted: Callable[[int, bool, int], bool]
) -> AsyncGenerator[tuple[int, bool, bytes], None]:
    """Yields (rank, is stderr, bytes) in rank order, for the streams that `wanted(rank, is stderr, size)` picks."""
    if not job.snapshot:
        return
    async with contextlib.AsyncExitStack() as stack:
        _, (reader, snapshot) = await at_newest(
            session, job, lambda job: stack.enter_async_context(open_snapshot(session, job))
        )
        payloads = await asyncio.gather(*map(reader.get_manifest, snapshot.output))
        ranks = [rank for payload in payloads for rank in msgspec.msgpack.decode(payload, type=list[RankOutput])]
        chunks: list[tuple[int, bool, Digest | bytes]] = [
            (output.rank, stderr, chunk)
            for output in sorted(ranks, key=lambda output: output.rank)
            for stderr, stream in ((False, output.stdout), (True, output.stderr))
            if wanted(output.rank, stderr, stream.size_bytes)
            for chunk in list[Digest | bytes]([*stream.chunks, stream.rest])
            if chunk
        ]

        async def get(chunk: Digest | bytes) -> Data:
            return chunk if isinstance(chunk, bytes) else await reader.get(chunk)

        ahead: collections.deque[asyncio.Future[Data]] = collections.deque()
        try:
            for index, (rank, stderr, _) in enumerate(chunks):
                upcoming = chunks[index + len(ahead) : index + _CHUNKS_AHEAD]
                ahead.extend(asyncio.ensure_future(get(chunk)) for _, _, chunk in upcoming)
                yield rank, stderr, bytes(await ahead.popleft())
        finally:
            for pending in ahead:
                pending.cancel()


async def changes(
    session: Session, ids: Sequence[JobId], *, removed_ok: bool = False, seen: Sequence[JobStatus] = ()
) -> AsyncGenerator[list[JobStatus], None]:
    """Yields the jobs' statuses at once and after each change, until all have ended. Outages are waited out.

    With `removed_ok`, a job that has been removed is given as it ended, with no files. `seen`: earlier statuses.
    """
    jobs, forgotten, in_outage = {job.id: job for job in seen}, list[JobId](), False
    request, news = AwaitChange(ids=list(ids), removed_ok=removed_ok or bool(seen)), None
    while news is None:
        try:
            news = await session.leader.call(request, Changes)
        except ConnectionError as error:
            if not seen or isinstance(error, OtherRelease):  # with `seen`, the caller's request has been confirmed
                raise
    while True:
        jobs.update((job.id, job) for job in news.jobs)
        for name, end in news.removed.items():
            if end.state:
                jobs[name] = end.status(name, jobs.get(name))
            elif jobs.pop(name, None):
                forgotten.append(name)
            else:
                raise Refusal(f"you have no job {name[:80]}", "unknown_job")
        yield list(jobs.values())
        if not (unfinished := [job.id for job in jobs.values() if job.state not in ENDED]):
            break
        try:
            request = AwaitChange(ids=unfinished, since=news.cursor, removed_ok=removed_ok)
            news, in_outage = await session.leader.call(request, Changes), False
        except OtherRelease:
            raise
        except ConnectionError:
            if session.on_delay and not in_outage:
                session.on_delay()
            in_outage = True
    if forgotten:
        raise Refusal(f"job {as_ranges(forgotten)} is gone, and how it ended is no longer known", "unknown_job")


class Follower:
    """Follows one job from its first line to its end."""

    def __init__(self, session: Session, job: JobId, events: asyncio.Queue[Line | Restart | None]) -> None:
        self._session, self._id, self._events = session, job, events
        self._streams: dict[tuple[int, bool], Replay] = collections.defaultdict(Replay)
        self._epoch = 0

    async def run(self) -> None:
        live: asyncio.Task[None] | None = None
        lead = None
        try:
            async for (job,) in changes(self._session, [self._id]):
                epoch = job.incarnations[-1].epoch if job.incarnations else 0
                if live and (epoch, job.lead) != (self._epoch, lead):
                    await _cancel(live)
                    live = None
                if epoch != self._epoch:
                    for stream in self._streams.values():
                        stream.rewind()
                    for incarnation in job.incarnations:
                        if self._epoch and incarnation.epoch > self._epoch:
                            await self._events.put(Restart(job.id, incarnation))
                self._epoch, lead = epoch, job.lead
                if lead and not live and job.state not in ENDED:
                    live = asyncio.create_task(self._follow_lead(job))
        finally:
            if live:
                await _cancel(live)
        await self._finish(job)

    async def _follow_lead(self, job: JobStatus) -> None:
        assert job.lead
        while True:
            with contextlib.suppress(OSError, Refusal):
                channel = Channel(await self._session.network.dial(job.lead, role="proxy"))
                try:
                    while True:
                        request = Follow(incarnation=Incarnation(job.id, self._epoch), seen=dict(self._seen()))
                        for piece in await channel.call(request, list[Printed]):
                            if piece.offset == self._streams[piece.rank, piece.stderr].offset:
                                await self._show(piece.rank, piece.stderr, piece.data)
                finally:
                    channel.close()
            await asyncio.sleep(_RETRY_S)

    def _seen(self) -> Iterator[tuple[int, tuple[int, int]]]:
        for rank in {rank for rank, _ in self._streams}:
            yield rank, (self._streams[rank, False].offset, self._streams[rank, True].offset)

    async def _finish(self, job: JobStatus) -> None:
        read_bytes: collections.Counter[tuple[int, bool]] = collections.Counter()
        sizes: dict[tuple[int, bool], int] = {}

        def has_more(rank: int, stderr: bool, size_bytes: int) -> bool:
            sizes[rank, stderr] = size_bytes
            return size_bytes > self._streams[rank, stderr].offset

        async for rank, stderr, data in committed(self._session, job, has_more):
            known_bytes = max(0, self._streams[rank, stderr].offset - read_bytes[rank, stderr])
            read_bytes[rank, stderr] += len(data)
            await self._show(rank, stderr, data[known_bytes:], last=read_bytes[rank, stderr] == sizes[rank, stderr])
        for rank, stderr in sorted(self._streams):
            # The saved output of a job that did not complete may lack lines that its last incarnation did print.
            await self._show(rank, stderr, b"", last=True, is_whole=job.state == "completed")

    async def _show(self, rank: int, stderr: bool, data: bytes, *, last: bool = False, is_whole: bool = False) -> None:
        while self._events.full():  # wait first: a cancellation after `take` would lose the lines
            await asyncio.sleep(0.005)
        stream = self._streams[rank, stderr]
        fresh = stream.end() if is_whole else stream.take(data, last=last)
        if (withdrawn_bytes := stream.take_withdrawn()) or fresh:
            self._events.put_nowait(Line(self._id, rank, stderr, fresh, withdrawn_bytes))


async def follow(session: Session, ids: Sequence[JobId]) -> AsyncIterator[Line | Restart]:
    if not ids:
        return
    events: asyncio.Queue[Line | Restart | None] = asyncio.Queue(64)
    followers = [asyncio.create_task(Follower(session, job, events).run()) for job in ids]

    async def mark_end() -> None:
        await asyncio.wait(followers, return_when=asyncio.FIRST_EXCEPTION)
        await events.put(None)

    marker = asyncio.create_task(mark_end())
    try:
        while event := await events.get():
            yield event
        for follower in followers:
            if follower.done():
                follower.result()
    finally:
        for task in (marker, *followers):
            task.cancel()


async def _cancel(task: asyncio.Task[None]) -> None:
    task.cancel()
    await asyncio.wait([task])
