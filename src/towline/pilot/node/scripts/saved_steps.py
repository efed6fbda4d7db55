"""The stored form of the steps that had been launched at a cut. Its version is that of the snapshot."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from towline.host.tasks import together
from towline.protocol import gang
from towline.protocol.base import Digest, Record
from towline.store.api import MAX_CHUNK_BYTES, Reader, Writer

PART = "steps"


class SavedSteps(Record):
    running: list[gang.Begin]  # what each node needs to take them up again
    chunks: list[Digest]  # of the lead's own records, with the input and output that were on their way


@dataclass(frozen=True)
class FrozenSteps:
    running: list[gang.Begin]
    records: bytes

    async def store(self, writer: Writer) -> Digest:
        starts = range(0, len(self.records), MAX_CHUNK_BYTES)
        chunks = [await writer.put(self.records[at : at + MAX_CHUNK_BYTES]) for at in starts]
        return await writer.put_manifest(
            msgspec.msgpack.encode(SavedSteps(running=self.running, chunks=chunks)), chunks
        )


async def read(saved: Sequence[Digest], reader: Reader, *, leads: bool) -> FrozenSteps:
    steps = msgspec.msgpack.decode(await reader.get_manifest(saved[0]), type=SavedSteps)
    return FrozenSteps(steps.running, b"".join(await together(map(reader.get, steps.chunks if leads else ()))))
