"""The calls that Towline makes to its own etcd member, and what it keeps there.

`head` holds a Position, which every write compares and advances. The records are under `r/`, and the parts of a
large write under `s/`. `pair` names two replicas while they are the only members: see `admission.py`.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from typing import Any, NamedTuple, TypeVar

import grpc
import msgspec
from aetcd.rpc import rpc_pb2 as pb
from aetcd.rpc import rpc_pb2_grpc as stubs

from towline.coordinator.control.api import Changes
from towline.coordinator.control.checksum import RunningChecksum, moved
from towline.coordinator.control.etcd.ranges import PageRead, Ranges
from towline.protocol.versions import check_version

ETCD_LAYOUT_VERSION = 2
_LAYOUT_WITHOUT_CHECKSUM = 1  # the head of such a store gains a checksum with the next commit
CALL_LIMIT_S = 1.0
_HEAD, _BARRIER, _RECORDS, _RECORDS_END = b"head", b"barrier", b"r/", b"r0"
_PAIR = b"pair"
_STAGED, _STAGED_END = b"s/", b"s0"
_PAGE_LIMIT_S = 30.0
_UPKEEP_LIMIT_S = 300.0
_RETRY_EVERY_S = 0.05
_CHANNEL_OPTIONS = {
    "grpc.max_receive_message_length": -1,
    "grpc.default_authority": "localhost",
    "grpc.enable_http_proxy": 0,
    "grpc.use_local_subchannel_pool": 1,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 100,
}

T = TypeVar("T")


class EtcdError(Exception):
    """A call failed. If it was a write, it may have taken effect, or may still."""


class EtcdDamage(EtcdError):
    """This member's data was read without an error, and is not what was written."""


class Position(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    term: int = 0
    commits: int = 0  # in this term
    token: str = ""  # random for each campaign, so that a candidate knows its own write
    staged: int = 0  # parts of the newest write that may not have been applied yet
    checksum: int | msgspec.UnsetType = msgspec.UNSET  # of `place`, and of the records once those parts are applied

    @property
    def place(self) -> tuple[int, int, str]:
        """Its place in the order of writes."""
        return self.term, self.commits, self.token

    def with_checksum(self, checksum: RunningChecksum) -> "Position":
        return msgspec.structs.replace(self, checksum=checksum.at(self.place))

    def matches(self, checksum: RunningChecksum) -> bool:
        return self.checksum in (msgspec.UNSET, checksum.at(self.place))

    def in_term(self, term: int, token: str) -> "Position":
        """The same records at the start of a later term."""
        start = Position(term, 0, token)
        if self.checksum is msgspec.UNSET:
            return start
        return msgspec.structs.replace(start, checksum=moved(self.checksum, self.place, start.place))


class Contents(NamedTuple):
    position: Position
    records: dict[str, bytes]


class Written(NamedTuple):
    """What one or more whole transactions of etcd's have done."""

    revision: int  # of the last
    head: Position | None  # None: unchanged
    changes: dict[str, bytes | None]


class Health(NamedTuple):
    has_leader: bool = False
    is_leader: bool = False


class Size(NamedTuple):
    file_bytes: int
    used_bytes: int
    has_alarm: bool  # some member has reached its quota


def _encode_head(position: Position) -> bytes:
    version = _LAYOUT_WITHOUT_CHECKSUM if position.checksum is msgspec.UNSET else ETCD_LAYOUT_VERSION
    return msgspec.json.encode((version, position))


def _decode_head(value: bytes) -> Position:
    try:
        version, position = msgspec.json.decode(value, type=tuple[int, msgspec.Raw])
        check_version("the control store", version, ETCD_LAYOUT_VERSION, oldest=_LAYOUT_WITHOUT_CHECKSUM)
        return msgspec.json.decode(position, type=Position)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise EtcdDamage(f"the control store's head is damaged: {error}") from None


def _if_head_is(position: Position | None) -> Any:
    request = pb.TxnRequest()
    if position is None:
        request.compare.add(key=_HEAD, target=pb.Compare.VERSION, version=0)
    else:
        request.compare.add(key=_HEAD, target=pb.Compare.VALUE, value=_encode_head(position))
    return request


def all_records() -> Ranges:
    return Ranges(_RECORDS, _RECORDS_END)


def is_read(ranges: Ranges, key: str) -> bool:
    return _RECORDS + key.encode() < ranges.start


def _record_key(key: bytes) -> str:
    return key.removeprefix(_RECORDS).decode(errors="replace")


class Etcd:
    def __init__(self, socket_path: str, is_alive: Callable[[], bool]) -> None:
        self._is_alive, self._closed = is_alive, False
        self.damage: str | None = None  # once this is found, the member must stop
        self._channel = grpc.aio.insecure_channel(f"unix:{socket_path}", options=list(_CHANNEL_OPTIONS.items()))
        self._kv: Any = stubs.KVStub(self._channel)
        self._watch: Any = stubs.WatchStub(self._channel)
        self._cluster: Any = stubs.ClusterStub(self._channel)
        self._maintenance: Any = stubs.MaintenanceStub(self._channel)

    @property
    def is_alive(self) -> bool:
        return not self._closed and self._is_alive()

    async def close(self) -> None:
        self._closed = True
        await self._channel.close()

    async def _call(self, method: Any, request: object, limit_s: float = CALL_LIMIT_S) -> Any:
        """Uses asyncio's time-out, since gRPC's own limits are deadlines on the wall clock, which may step."""
        try:
            async with asyncio.timeout(limit_s):
                return await self._call_without_limit(method, request)
        except TimeoutError:
            raise EtcdError(f"etcd did not answer in {limit_s:g} s") from None

    async def _call_without_limit(self, method: Any, request: object) -> Any:
        if not self.is_alive:
            raise EtcdError("etcd has stopped")
        try:
            return await method(request)
        except grpc.aio.AioRpcError as error:
            raise EtcdError(error.details()) from None
        except asyncio.CancelledError:
            raise EtcdError("etcd has stopped") from None  # closing the channel cancels its calls
        finally:
            # gRPC swallows a cancellation that arrives just as the call ends.
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError

    async def retry(self, attempt: Callable[[], Awaitable[T]], limit_s: float) -> T:
        """Repeats `attempt` for up to `limit_s`, since etcd silently drops requests while its leader changes."""
        loop = asyncio.get_running_loop()
        give_up_at_s = loop.time() + limit_s
        while True:
            try:
                return await attempt()
            except EtcdError as error:
                if isinstance(error, EtcdDamage) or not self.is_alive or loop.time() > give_up_at_s:
                    raise
            await asyncio.sleep(_RETRY_EVERY_S)

    async def health(self) -> Health:
        status = await self._call(self._maintenance.Status, pb.StatusRequest())
        return Health(status.leader != 0, status.leader == status.header.member_id)

    async def size(self) -> Size:
        status = await self._call(self._maintenance.Status, pb.StatusRequest())
        return Size(status.dbSize, status.dbSizeInUse, any("NOSPACE" in error for error in status.errors))

    async def drop_history(self) -> None:
        """Of every member."""
        revision = (await self._call(self._kv.Range, pb.RangeRequest(key=_HEAD))).header.revision
        with contextlib.suppress(EtcdError):  # another member may have been first
            await self._call(self._kv.Compact, pb.CompactionRequest(revision=revision, physical=True), _UPKEEP_LIMIT_S)

    async def shrink_file(self) -> None:
        await self._call(self._maintenance.Defragment, pb.DefragmentRequest(), _UPKEEP_LIMIT_S)

    async def clear_alarms(self) -> None:
        """A member that still has no room raises its own again."""
        for raised in (await self._call(self._maintenance.Alarm, pb.AlarmRequest(action=pb.AlarmRequest.GET))).alarms:
            if raised.alarm == pb.NOSPACE:
                request = pb.AlarmRequest(action=pb.AlarmRequest.DEACTIVATE, memberID=raised.memberID, alarm=pb.NOSPACE)
                await self._call(self._maintenance.Alarm, request)

    async def head(self) -> Position | None:
        """Reads the head as a quorum has it at some instant after the call."""
        return (await self.head_and_revision())[0]

    async def head_and_revision(self) -> tuple[Position | None, int]:
        answer = await self._call(self._kv.Range, pb.RangeRequest(key=_HEAD))
        return self._read_head(answer.kvs[0].value) if answer.kvs else None, answer.header.revision

    def _read_head(self, value: bytes) -> Position:
        try:
            return _decode_head(value)
        except EtcdDamage as damage:
            self.damage = str(damage)
            raise

    async def advance(self, old: Position | None, new: Position | None, changes: Changes, limit_s: float) -> bool:
        """Applies `changes` if the head is `old`. True if the head is then `new`, so the call may be repeated."""
        request = _if_head_is(old)
        if old and new and old.staged > new.staged:
            request.success.add(request_delete_range=pb.DeleteRangeRequest(key=_STAGED, range_end=_STAGED_END))
        if new is not None:
            request.success.add(request_put=pb.PutRequest(key=_HEAD, value=_encode_head(new)))
        for key, value in changes.items():
            if value is None:
                request.success.add().request_delete_range.key = _RECORDS + key.encode()
            else:
                put = request.success.add().request_put
                put.key, put.value = _RECORDS + key.encode(), value
        request.failure.add().request_range.key = _HEAD
        answer = await self._call(self._kv.Txn, request, limit_s)
        return answer.succeeded or any(_decode_head(kv.value) == new for kv in answer.responses[0].response_range.kvs)

    async def stage(self, head: Position | None, number: int, part: Changes, limit_s: float) -> bool:
        request = _if_head_is(head)
        request.success.add(
            request_put=pb.PutRequest(key=b"%s%d" % (_STAGED, number), value=msgspec.msgpack.encode(part))
        )
        return bool((await self._call(self._kv.Txn, request, limit_s)).succeeded)

    async def staged(self, number: int, revision: int = 0) -> Changes | None:
        request = pb.RangeRequest(key=b"%s%d" % (_STAGED, number), revision=revision)
        found = (await self._call(self._kv.Range, request, _PAGE_LIMIT_S)).kvs
        return msgspec.msgpack.decode(found[0].value, type=dict[str, bytes | None]) if found else None

    async def barrier(self, limit_s: float = CALL_LIMIT_S) -> bool:
        """Makes a dummy write, after which a quorum's disks record that every earlier write was committed.

        A member's log alone does not say which of its last entries are committed. It learns that with the next entry.
        """
        await self._call(self._kv.Put, pb.PutRequest(key=_BARRIER), limit_s)
        return True

    async def contents(self, only: Collection[str] | None = None) -> Contents:
        """The head and the records at one instant, as this member's own disk has them. Raises EtcdDamage.

        All records are checked, even if `only` some are to be returned. A half-applied write is finished in memory, so
        that a disk can be read out even if it takes no write.
        """
        head, revision = await self.head_and_revision()
        position, ranges, checksum = head or Position(), all_records(), RunningChecksum({})
        records, staged = dict[str, bytes](), dict[str, bytes | None]()

        def take(page: dict[str, bytes]) -> None:
            checksum.add_for_good(page)
            records.update(page if only is None else {key: page[key] for key in only if key in page})

        for number in range(position.staged):
            staged.update(await self.staged(number, revision) or {})
        take({key: value for key, value in staged.items() if value is not None})
        while not ranges.is_done:
            take({key: value for key, value in (await self.next_page(ranges, revision)).items() if key not in staged})
        if not position.matches(checksum):
            self.damage = "the control store's records do not match their checksum"
            raise EtcdDamage(self.damage)
        return Contents(msgspec.structs.replace(position, staged=0), records)

    async def next_page(self, ranges: Ranges, revision: int) -> dict[str, bytes]:
        request = pb.RangeRequest(
            key=ranges.start, range_end=ranges.end, limit=ranges.limit, revision=revision, serializable=True
        )
        page = await self._call(self._kv.Range, request, _PAGE_LIMIT_S)
        records = {_record_key(kv.key): kv.value for kv in page.kvs}
        last_key = page.kvs[-1].key if page.kvs else ranges.start
        if not ranges.start <= last_key < ranges.end:  # or the read might never end
            self.damage = "the control store's keys are out of order"
            raise EtcdDamage(self.damage)
        ranges.advance(PageRead(last_key, len(page.kvs), sum(map(len, records.values())), page.count))
        return records

    async def writes_after(self, revision: int) -> AsyncIterator[Written]:
        """Every write in order, until it raises EtcdError. Barriers are included, to keep the revision recent."""
        if not self.is_alive:
            raise EtcdError("etcd has stopped")
        watch = pb.WatchCreateRequest(key=_BARRIER, range_end=_RECORDS_END, start_revision=revision + 1)
        stream = self._watch.Watch()
        try:
            await self._call(stream.write, pb.WatchRequest(create_request=watch), _PAGE_LIMIT_S)
            while (news := await self._call_without_limit(lambda _: stream.read(), None)) and not news.canceled:
                head, changes = None, dict[str, bytes | None]()
                for event in news.events:
                    if (key := (kv := event.kv).key).startswith(_RECORDS):
                        changes[_record_key(key)] = None if event.type == event.DELETE else kv.value
                    elif key == _HEAD:
                        head = self._read_head(kv.value)
                if news.events:
                    yield Written(news.events[-1].kv.mod_revision, head, changes)
        except asyncio.InvalidStateError:
            pass  # the stream ended before the request was written
        finally:
            stream.cancel()
        raise EtcdError("etcd has ended the watch")

    async def pair(self) -> tuple[set[int], int]:
        """The indexes of the paired replicas, and the key's revision.

        It reads this member's copy, and needs no quorum.
        """
        found = (await self._call(self._kv.Range, pb.RangeRequest(key=_PAIR, serializable=True))).kvs
        return (set(found[0].value), found[0].mod_revision) if found else (set(), 0)

    async def set_pair(self, indexes: set[int], if_revision: int | None = None) -> None:
        request = pb.TxnRequest()
        if if_revision is not None:
            request.compare.add(key=_PAIR, target=pb.Compare.MOD, mod_revision=if_revision)
        request.success.add(request_put=pb.PutRequest(key=_PAIR, value=bytes(sorted(indexes))))
        await self._call(self._kv.Txn, request)
        await self.barrier()

    async def members(self) -> list[Any]:
        return list((await self._call(self._cluster.MemberList, pb.MemberListRequest())).members)

    async def remove_member(self, member_id: int) -> None:
        await self._call(self._cluster.MemberRemove, pb.MemberRemoveRequest(ID=member_id), 5 * CALL_LIMIT_S)

    async def add_learner(self, url: str) -> int:
        request = pb.MemberAddRequest(peerURLs=[url], isLearner=True)
        return int((await self._call(self._cluster.MemberAdd, request, 5 * CALL_LIMIT_S)).member.ID)

    async def promote(self, member_id: int) -> None:
        """Fails until the learner has caught up."""
        await self._call(self._cluster.MemberPromote, pb.MemberPromoteRequest(ID=member_id), 5 * CALL_LIMIT_S)
