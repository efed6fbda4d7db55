"""What a replica keeps on its disk while its member does not vote.

A member's data is never used as a member's again, because nothing shows that the disk is the newest. Its records are
read out into `salvage`, which is kept until a new member has caught up, in case the cluster must start cold.

    member/      etcd's data
    member/voter exists once that member may have voted
    salvage      the newest records that this disk has held
    pair         the two replicas that were the only members when it stopped; empty if that is not so, or no longer
    unread/      an earlier voter's data that has not been read out yet, or could not be
"""

import asyncio
import logging
import shutil
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.coordinator.control.etcd.client import EtcdError, Position
from towline.coordinator.control.etcd.process import running_etcd, was_only_a_learner
from towline.coordinator.control.standing import Standing
from towline.host.disk import replace_file, sync_directory
from towline.protocol.versions import check_version

SALVAGE_VERSION = 1
MEMBER = "member"
_UNREAD = "unread"
_READ_LIMIT_S = 60.0

log = logging.getLogger(__name__)


class Salvage(msgspec.Struct):
    position: Position = Position()
    records: dict[str, bytes] = {}

    @property
    def standing(self) -> Standing:
        return Standing.of(self.records)

    def is_newer_than(self, other: "Salvage") -> bool:
        if other.standing.gives_way_to(self.standing):
            return True
        return self.position.place > other.position.place and not self.standing.gives_way_to(other.standing)


class ReplicaDisk:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._member, self._unread, self._salvage = (directory / name for name in (MEMBER, _UNREAD, "salvage"))
        self._voter, self._pair = self._member / "voter", directory / "pair"

    @property
    def is_voter(self) -> bool:
        return self._voter.exists()

    def mark_voter(self) -> None:
        replace_file(self._voter, b"")
        sync_directory(self.directory)

    def pair(self) -> set[int]:
        try:
            return set(self._pair.read_bytes())
        except OSError:
            return set()

    def give_up_pair(self) -> None:
        """Call this before a new cluster is founded, since that cluster may go on without this replica."""
        replace_file(self._pair, b"")

    def forget_earlier(self) -> None:
        """Deletes the records of earlier members. Call this once the new member has caught up."""
        self._salvage.unlink(missing_ok=True)
        self._discard(self._unread)

    def _discard(self, path: Path) -> None:
        """Renames the directory before deleting it, so that a crash cannot leave a part of it under its own name."""
        rubbish = self.directory / "rubbish"
        shutil.rmtree(rubbish, ignore_errors=True)
        if path.exists():
            path.rename(rubbish)
            sync_directory(self.directory)
            shutil.rmtree(rubbish)

    def _load(self) -> Salvage:
        if not self._salvage.exists():
            return Salvage()
        version, checksum, body = msgspec.msgpack.decode(self._salvage.read_bytes(), type=tuple[int, bytes, bytes])
        check_version(self._salvage, version, SALVAGE_VERSION)
        if blake3(body).digest() != checksum:
            raise msgspec.DecodeError("its checksum is wrong")
        return msgspec.msgpack.decode(body, type=Salvage)

    def _save(self, salvage: Salvage) -> None:
        body = msgspec.msgpack.encode(salvage)
        replace_file(self._salvage, msgspec.msgpack.encode((SALVAGE_VERSION, blake3(body).digest(), body)))

    async def _read_unread(self) -> Salvage:
        if not any(self._unread.glob("member/wal/*.wal")):  # etcd would take it for a new member's
            raise EtcdError("its log is missing")
        async with running_etcd(self.directory, _UNREAD, None) as etcd:
            try:
                await etcd.retry(etcd.head, _READ_LIMIT_S)
            except EtcdError:
                if was_only_a_learner(self.directory):
                    return Salvage()  # no write was acknowledged on the strength of this disk
                raise
            contents, (pair, _) = await etcd.contents(), await etcd.pair()
            if not self._pair.exists():
                await asyncio.to_thread(replace_file, self._pair, bytes(sorted(pair)))
            return Salvage(contents.position, contents.records)

    async def retire_member(self) -> tuple[Salvage, bool]:
        """Clears the way for a new member. Returns the newest records, and whether all on the disk could be read."""
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(self.directory.parent)
        if self.is_voter:
            await self._read_out()
            await asyncio.to_thread(self._discard, self._unread)
            self._pair.unlink(missing_ok=True)
            self._member.rename(self._unread)
            sync_directory(self.directory)
        await asyncio.to_thread(self._discard, self._member)
        return await self._read_out()

    async def _read_out(self) -> tuple[Salvage, bool]:
        newest, whole = Salvage(), True
        try:
            newest = await asyncio.to_thread(self._load)
        except (OSError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
            log.error("cannot read %s: %s", self._salvage, error)
            whole = False
        if self._unread.exists():
            try:
                if (found := await self._read_unread()).is_newer_than(newest):
                    await asyncio.to_thread(self._save, newest := found)
                await asyncio.to_thread(self._discard, self._unread)
            except (OSError, EtcdError) as error:
                log.error("cannot read %s: %s", self._unread, error)
                whole = False
        return newest, whole
