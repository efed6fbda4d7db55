"""The stored form of the messages that were in flight at a cut.

Each node stores what had reached it and its ranks had not read: for each rank, records of (sender, bytes) in the order
of each pair's stream, and then whole parcels. That says nothing of where ranks run, so it restores under any placement.
"""

import asyncio
import os
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from towline.pilot.fabric.router.node_file import Mailbox, NodeFile, Phase
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Digest, Record
from towline.protocol.spawned import is_spawned, root_rank_of
from towline.protocol.versions import decode_versioned
from towline.store.api import MAX_CHUNK_BYTES, Reader, Writer

VERSION = 4
_OLDEST_READABLE = 3  # the same, but holds no records of parcels and no counts of calls


class Receiver(Record):
    rank: int
    phase: Phase
    chunks: list[Digest]
    spawned: int  # how many spawned processes a rank has had
    highest_calls: list[int] = []


class _Manifest(Record):
    version: int
    receivers: list[Receiver]
    highest_calls: list[int] = []  # of a summary, which has no receivers


def _decode(payload: bytes) -> _Manifest:
    what = "the record of messages in flight"
    return decode_versioned(what, payload, _Manifest, VERSION, oldest=_OLDEST_READABLE, error=ValueError)


def _highest(records: Iterable[Receiver | _Manifest]) -> list[int]:
    return [max(numbers) for numbers in zip(*filter(None, (each.highest_calls for each in records)), strict=False)]


def _summary(records: Iterable[Receiver | _Manifest]) -> bytes:
    return msgspec.msgpack.encode(_Manifest(version=VERSION, receivers=[], highest_calls=_highest(records)))


def sum_of(summaries: Iterable[bytes]) -> bytes:
    return _summary(map(_decode, summaries))


class InFlight:
    """A `Frozen`."""

    def __init__(self, records: dict[int, bytes], mailboxes: Mapping[int, Mailbox], spawned: Mapping[int, int]) -> None:
        self._records = records
        self._receivers = {
            rank: Receiver(
                rank=rank, phase=box.phase, chunks=[], spawned=spawned.get(rank, 0), highest_calls=box.highest_calls
            )
            for rank, box in mailboxes.items()
        }

    async def store(self, writer: Writer) -> Digest:
        receivers = []
        for rank, records in self._records.items():
            starts = range(0, len(records), MAX_CHUNK_BYTES)
            chunks = [await writer.put(memoryview(records)[at : at + MAX_CHUNK_BYTES]) for at in starts]
            receivers.append(msgspec.structs.replace(self._receivers[rank], chunks=chunks))
        payload = msgspec.msgpack.encode(_Manifest(version=VERSION, receivers=receivers))
        return await writer.put_manifest(payload, [chunk for receiver in receivers for chunk in receiver.chunks])

    def summary(self) -> bytes:
        return _summary(self._receivers.values())

    def discard(self) -> None:
        self._records = {}


def saved_path(run_dir: RunPath, rank: int) -> RunPath:
    """The rank reads this before anything else, and removes it."""
    return run_dir / f"saved.{rank}"


async def read(saved: Sequence[Digest], reader: Reader, ranks: Sequence[int]) -> list[Receiver]:
    """The saved messages for `ranks` and their live spawned processes.

    Each gets the highest call counts of any rank.
    """
    manifests = list(map(_decode, await asyncio.gather(*map(reader.get_manifest, saved))))
    receivers = {each.rank: each for manifest in manifests for each in manifest.receivers}
    homes = set(ranks)
    if missing := homes - receivers.keys():
        raise ValueError(f"the checkpoint has no record of the messages for rank {min(missing)}")
    highest = _highest([*manifests, *receivers.values()])
    local = (receiver for rank, receiver in receivers.items() if root_rank_of(rank) in homes)
    return [msgspec.structs.replace(receiver, highest_calls=highest) for receiver in local]


async def restore(receivers: Sequence[Receiver], reader: Reader, run_dir: RunPath, file: NodeFile) -> None:
    async def fetch(receiver: Receiver) -> None:
        if is_spawned(receiver.rank):
            file.add_spawned(receiver.rank)
        file.mailboxes[receiver.rank].phase = receiver.phase
        file.mailboxes[receiver.rank].highest_calls = receiver.highest_calls
        for chunk in receiver.chunks:
            data = await reader.get(chunk)
            with open(saved_path(run_dir, receiver.rank).open(os.O_WRONLY | os.O_CREAT | os.O_APPEND), "ab") as unread:
                unread.write(data)

    await asyncio.gather(*map(fetch, receivers))
