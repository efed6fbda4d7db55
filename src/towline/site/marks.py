"""Keeps a lone coordinator's mark, with which an agent stands in for an absent witness.

Each agent has its own, whether it acts or stands by. A mark never falls. A damaged one counts as empty, and an empty
one vouches for nothing.
"""

import asyncio
import logging
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.host.disk import replace_file
from towline.net.channel import Channel
from towline.net.link import Link
from towline.protocol.base import Record, Refusal
from towline.protocol.mirror import AgentMark, RaiseMark
from towline.protocol.versions import decode_versioned

MARK_VERSION = 1
_CHECKSUM_BYTES = 8

log = logging.getLogger(__name__)


class _Stored(Record):
    version: int = MARK_VERSION
    mark: AgentMark = AgentMark()


class MarkFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._turn = asyncio.Lock()

    async def serve(self, link: Link) -> None:
        await Channel(link, RaiseMark, self._answer).wait_closed()

    async def _answer(self, _: Channel, request: RaiseMark) -> AgentMark:
        async with self._turn:
            try:
                return await asyncio.to_thread(self.raise_to, request.mark)
            except OSError as error:
                raise Refusal(f"cannot use {self._path}: {error}", "storage") from None

    def raise_to(self, mark: AgentMark) -> AgentMark:
        """A request that names a term always writes, since an earlier one may have failed just before its sync."""
        held = self._decode(self._read())
        raised = AgentMark(term=max(held.term, mark.term), proven=max(held.proven, mark.proven))
        if mark.term:
            data = msgspec.msgpack.encode(_Stored(mark=raised))
            self._write(blake3(data).digest(_CHECKSUM_BYTES) + data)
        return raised

    def _decode(self, stored: bytes) -> AgentMark:
        checksum, data = stored[:_CHECKSUM_BYTES], stored[_CHECKSUM_BYTES:]
        if checksum == blake3(data).digest(_CHECKSUM_BYTES):
            return decode_versioned(str(self._path), data, _Stored, MARK_VERSION).mark
        if stored:
            log.warning("%s is damaged, and counts as empty", self._path)
        return AgentMark()

    def _read(self) -> bytes:
        try:
            return self._path.read_bytes()
        except FileNotFoundError:
            return b""

    def _write(self, data: bytes) -> None:
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        replace_file(self._path, data)
