"""What a batch script has done through the queue's commands. Each cut holds it, so it rolls back with the script.

A call of `sbatch` or `qsub` only adds to this record. The report of each cut, and that of the output, lists all calls
so far. The commit in which one of those counts makes the jobs of the calls that are new, or records them for the
next commits. So each call submits once, and a call that is rolled back submits nothing.
A `scancel` of such a job is an entry of the same list.
"""

import signal
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from towline.protocol.base import Record
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_job import EarlySignal

CALLER = "caller"  # stands for the calling job in `follows`, since a rerun has another id
MOST_LISTED_STEPS = 400  # their lines must fit in one answer of `sacct`
MOST_CALLS, MOST_CALLS_BYTES = 999, 256 << 10  # of one job, when packed
_CALLS_COMPARED = 8  # a driver may alternate between a few scripts
_FIRST_ALIAS = 10**9
_MOST_UNPACKED_BYTES = 1 << 20


class SubmitCall(Record):
    spec: JobSpec  # its `needs` are still empty, and its queue's `follows` has ids as the script wrote them
    members: list[int] = []
    is_singleton: bool = False
    script_in: int | None = None  # the index of the earlier call that holds its script for it, when packed

    @property
    def alias(self) -> str:
        return self.spec.queue.alias if self.spec.queue else ""


class Withdrawal(NamedTuple):
    """The script has cancelled jobs that it had submitted. They wait for its end, so they cannot have started."""

    call: int  # the index of the call that submitted them
    members: list[int]  # empty: all


class SrunStep(Record, array_like=True):
    """What `sacct` says of it."""

    name: bytes
    ranks: int
    began_s: float  # these two are values of `ScriptState.ran_s`
    ended_s: float | None = None
    status: int | None = None
    is_cancelled: bool = False  # the script asked for its end while it ran


class ScriptState(Record, omit_defaults=True):
    id: str  # the job's, as its script knows it
    ran_s: float = 0.0
    is_warned: bool = False  # its `EarlySignal` has come due
    signals: list[EarlySignal] = []  # that are yet to be sent
    step_signals: tuple[tuple[int, int], ...] = ()  # the same for single steps: Slurm's number of each, and the signal
    calls: list[bytes] = []  # see `pack`
    submitted_bytes: int = 0  # the size of those calls' specs
    polls: int = 0  # how often it has asked about the jobs that it submitted, since the last call
    steps: dict[int, SrunStep] = {}  # by Slurm's number: the latest ones, and the latest that have failed
    worst_status: int = 0  # of all of them

    def note_step(self, number: int, name: bytes, ranks: int) -> None:
        self.steps[number] = SrunStep(name[:64], ranks, self.ran_s)
        if len(self.steps) > MOST_LISTED_STEPS:
            older = list(self.steps)[: MOST_LISTED_STEPS // 2]
            del self.steps[next((each for each in older if self.steps[each].status == 0), older[0])]

    def signal_step(self, number: int, signal_number: int) -> None:
        self.step_signals += ((number, signal_number),)
        if signal_number == signal.SIGKILL and (step := self.steps.get(number)) and step.status is None:
            self.steps[number] = msgspec.structs.replace(step, is_cancelled=True)

    def note_steps_end(self, number: int, status: int) -> None:
        self.worst_status = max(self.worst_status, status)
        if step := self.steps.get(number):
            self.steps[number] = msgspec.structs.replace(step, ended_s=self.ran_s, status=status)


_DECODER = msgspec.msgpack.Decoder[SubmitCall | Withdrawal](SubmitCall | Withdrawal)


def alias_of(job: str, call: int) -> str:
    """Job 7's first call prints 1000007001. It is a number, as scripts expect, and far above any id."""
    return str(_FIRST_ALIAS + 1000 * int(job) + call + 1)


def first_members_id(job: str) -> str:
    """An array has the id of its first member, such as 7. So that member's script knows itself as 1000007000."""
    return alias_of(job, -1)


def first_member_behind(word: str) -> str:
    """The job for which `first_members_id` gives this word. Empty if there is none."""
    job, call = divmod(int(word) - _FIRST_ALIAS, 1000) if is_alias(word) else (0, 0)
    return str(job) if job > 0 and call == 0 else ""


def caller_of(alias: str) -> str:
    return str((int(alias) - _FIRST_ALIAS) // 1000)


def is_alias(word: str) -> bool:
    return word.isdecimal() and len(word) == len(str(_FIRST_ALIAS))


def pack(call: SubmitCall | Withdrawal, earlier: Sequence[bytes]) -> bytes:
    """A script's calls are much alike, so each is compressed against the first."""
    if isinstance(call, SubmitCall):
        call = _sharing_script(call, earlier)
    packer = zlib.compressobj(zdict=_bytes_of(earlier, 0) if earlier else b"")
    return packer.compress(msgspec.msgpack.encode(call)) + packer.flush()


def unpack(calls: Sequence[bytes], index: int) -> SubmitCall | Withdrawal:
    call = _DECODER.decode(_bytes_of(calls, index))
    if isinstance(call, SubmitCall) and call.spec.queue and call.script_in is not None:
        holder = _DECODER.decode(_bytes_of(calls, call.script_in))
        assert isinstance(holder, SubmitCall) and holder.spec.queue
        call.spec.queue.script = holder.spec.queue.script
    return call


def _sharing_script(call: SubmitCall, earlier: Sequence[bytes]) -> SubmitCall:
    """zlib looks back only 32 KiB, so it would store a longer script anew for each call."""
    queue = call.spec.queue
    for index in reversed(range(len(earlier))[-_CALLS_COMPARED:]):
        other = unpack(earlier, index)
        if queue and isinstance(other, SubmitCall) and other.spec.queue and other.spec.queue.script == queue.script:
            holder = index if other.script_in is None else other.script_in
            return replace(call, spec=replace(call.spec, queue=replace(queue, script=b"")), script_in=holder)
    return call


def submissions_in(calls: Sequence[bytes]) -> tuple[dict[int, SubmitCall], set[int]]:
    """The calls that submit, by their indices; and the indices of those whose jobs have all been withdrawn."""
    submitted, left = dict[int, SubmitCall](), dict[int, set[int]]()
    for index in range(len(calls)):
        if isinstance(entry := unpack(calls, index), SubmitCall):
            submitted[index] = entry
        else:
            members = left.get(entry.call, set(submitted[entry.call].members))
            left[entry.call] = members.difference(entry.members or members)
    return submitted, {index for index, members in left.items() if not members}


def _bytes_of(calls: Sequence[bytes], index: int) -> bytes:
    unpacker = zlib.decompressobj(zdict=_bytes_of(calls, 0) if index else b"")
    return unpacker.decompress(calls[index], _MOST_UNPACKED_BYTES)
