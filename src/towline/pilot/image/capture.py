"""Describes one rank's parked processes: all of its image but the contents of memory and files. For threads."""

import os
import re
import signal
import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.files.errors import readable
from towline.pilot.image import copies, event_files
from towline.pilot.image.address_space import AddressSpace, MappedFiles
from towline.pilot.image.clocks import RankClocks
from towline.pilot.image.isolation import Isolation
from towline.pilot.image.limits import read_limits
from towline.pilot.image.open_files import OpenFiles
from towline.pilot.image.pagemap import MemoryMap, Run
from towline.pilot.image.parking import Parked
from towline.pilot.image.pending import read_pending
from towline.pilot.image.records import OpenFile, Place, ProcessImage, ProcessState, RankImage
from towline.pilot.image.refusals import LikelyToStay, UnknownState, Unsupported
from towline.pilot.image.timers import read_again_if_pending, read_timers
from towline.pilot.process import layout, procfs
from towline.pilot.process.pids import MAX_PROCESSES_AT_FIRST_LEVEL, MAX_THREADS, PidTable
from towline.pilot.process.remote_process import Call, RemoteProcess
from towline.protocol.levels import Since

_PORTABLE_REGISTERS = 0x2FF  # x87 to AVX-512, and the protection keys, which are left as the new host sets them
_QUEUE_SIGNALS = sum(layout.signal_bit(number) for number in layout.SHIELDED if number != layout.PARK_SIGNAL)
_IGNORED_SIGNALS = sum(map(layout.signal_bit, (*layout.SHIELDED, signal.SIGCONT, signal.SIGTSTP)))


class Report:
    """What a parked process says of itself: `struct report` in native/image/internal.h."""

    def __init__(self, remote: RemoteProcess) -> None:
        self._remote, self.has_collected_again = remote, False

    def read(self) -> Iterator[None]:
        """Comes first. A job for `in_turns`."""
        with (remote := self._remote).session():
            address = struct.unpack("q", remote.receive(8))[0]
            remote.ask_for(address, layout.REPORT.size)
            yield
            self._collect, *numbers, self._hidden = layout.REPORT.unpack(remote.receive(layout.REPORT.size))
            self.rank, self.resume, self.brk, self.vdso, self.registers, self.pending, self._channel, count = numbers
            if not 0 <= count <= layout.MAX_EXCLUDED:
                raise CannotCut("a process has overwritten the memory of Towline's library. Check it for stray writes")
            remote.ask_for(address + layout.REPORT.size, count * layout.RANGE.size)
            yield
            ranges = remote.receive(count * layout.RANGE.size)
        self.excluded: list[Run] = sorted(run for run in layout.RANGE.iter_unpack(ranges) if run[0])

    def collect_signals_again(self) -> None:
        """Has each thread take the signals that have come for it since it parked. That may change the memory's map."""
        with self._remote.session():
            self._remote.call(Call.CALL, self._collect)
        self.has_collected_again = True

    def can_collect_again(self, level: int) -> bool:
        """In older C, that word of the report may hold anything."""
        return level >= Since.SIGNALS_COLLECTED_AGAIN and bool(self._collect)

    def __contains__(self, fd: object) -> bool:
        """Whether a descriptor is the shim's own."""
        if fd in (self._channel, layout.RUN_DIR_FD):
            return True
        return isinstance(fd, int) and fd // 8 < len(self._hidden) and bool(self._hidden[fd // 8] >> fd % 8 & 1)


@dataclass
class CapturedProcess:
    remote: RemoteProcess
    space: AddressSpace
    state: ProcessState


@dataclass
class CapturedRank:
    rank: int
    image: RankImage
    files: OpenFiles
    processes: list[CapturedProcess]

    def ids(self, pids: PidTable) -> Iterator[int]:
        """Of all that a restore brings back, as the program knows them. The processes must still be parked."""
        yield self.image.rank_parent_pid
        for process in self.image.processes:
            yield from (process.pid, process.group, process.session)
        for captured in self.processes:
            yield from (pids.program_pid(int(thread)) for thread in os.listdir(f"/proc/{captured.remote.pid}/task"))

    @property
    def outside_files(self) -> dict[bytes, os.stat_result]:
        mapped = {path: found for process in self.processes for path, found in process.space.outside_files.items()}
        return mapped | self.files.outside_files

    @property
    def left_behind(self) -> list[bytes]:
        """The files that are too large to travel."""
        writable = (file for file in self.files.files if file.status and file.status.size_bytes and file.spare is None)
        inputs = [path for path, found in self.outside_files.items() if found.st_size > copies.MAX_COPY_BYTES]
        return inputs + [file.place.path for file in writable if file.place]


@dataclass
class NodeAtCut:
    """What the descriptions of all ranks draw on."""

    parked: Parked
    reports: dict[int, Report]  # by pid, as are the memory maps
    memory_maps: dict[int, MemoryMap]
    mapped: MappedFiles
    isolation: Isolation
    made_in_shared_memory: dict[int, list[bytes]]  # by rank
    level: int

    def read_ahead(self, pids: Iterable[int]) -> None:
        """Reads what needs more of the kernel's time than the interpreter's, so many threads can do it at once."""
        for pid in pids:
            self.memory_maps[pid] = MemoryMap(self.parked.remotes[pid])


def capture_rank(
    captured: CapturedRank, tops: Sequence[int], pids: PidTable, time: RankClocks, node: NodeAtCut
) -> None:
    """Fills in `captured` with the processes `tops`, which are the rank parent's children, and their descendants."""
    parked = node.parked
    image, tree, threads = captured.image, list(tops), 0
    keeps_thread_ids = node.level >= Since.KEPT_THREAD_IDS
    most_threads = MAX_THREADS if keeps_thread_ids else MAX_PROCESSES_AT_FIRST_LEVEL
    for pid in tree:
        tree += parked.children.get(pid, ())
        found = procfs.stat(pid)
        ids = map(pids.program_pid, (pid, found.parent, found.group, found.session))
        process = ProcessImage(**dict(zip(("pid", "parent", "group", "session"), ids, strict=True)), state=None)
        process.start_ticks = time.start_of(process.pid, found.field(22))
        image.processes.append(process)
        threads += found.threads if keeps_thread_ids else 1
        if pid not in parked.remotes:
            process.wait_status = found.field(52)
            continue
        remote = parked.remotes[pid]
        try:
            if threads > most_threads:
                raise Unsupported(f"is in a rank of more than {most_threads} processes and threads. Start fewer")
            report = node.reports[pid]
            status = procfs.table(pid, "status")
            node.isolation.check(pid, status, parked.remotes, node.level)
            collect = report.collect_signals_again if report.can_collect_again(node.level) else None
            while True:  # until no timer has run out between the look at the signals and that at the timers
                timers = read_timers(remote, pids, parked.since_s, collect, keeps_thread_ids=keeps_thread_ids)
                before, status = status, procfs.table(pid, "status") if timers else status
                if not (int(before[b"ShdPnd"], 16) ^ int(status[b"ShdPnd"], 16)) & ~_IGNORED_SIGNALS:
                    break
            pending_infos = read_pending(remote, _pending_signals(pid, report, found, status), pids)
            read_again_if_pending(remote, timers, pending_infos)
            memory_map = node.memory_maps.pop(pid)
            memory_map = MemoryMap(remote) if report.has_collected_again else memory_map
            space = AddressSpace(remote, memory_map, report.vdso, report.excluded, node.mapped, captured.files.cell)
            process.state = _capture_process(remote, report, found, status, space, captured.files)
            process.state.timers, process.state.pending_infos = timers, pending_infos
        except Unsupported as error:
            kind = LikelyToStay if isinstance(error, UnknownState) and _is_the_program(pid, tree) else CannotCut
            raise kind(f"rank {captured.rank} ({procfs.name(pid)}) {error}", lasting=error.lasting) from None
        captured.processes.append(CapturedProcess(remote, space, process.state))
    try:
        captured.files.sockets.match()
        for file in captured.files.files:
            if file.kind == "pidfd" and file.number != event_files.REAPED:
                if file.number not in tree:
                    raise Unsupported("holds a pidfd of a thread, or of a process outside the rank. Close it")
                file.number = pids.program_pid(file.number)
            elif file.kind == "kernel" and file.place:
                _name_by_program_pid(file, file.place.path, tree, pids)
    except Unsupported as error:
        raise CannotCut(f"rank {captured.rank} {error}") from None
    image.files, image.pipes, image.sockets = captured.files.files, captured.files.pipes, captured.files.sockets.ends
    image.memfd_names, image.memfd_seals = captured.files.memfd_names, captured.files.memfd_seals
    captured.files.name_shared_memory(image, node.made_in_shared_memory.get(captured.rank, ()))
    image.unnamed = [None] * len(captured.files.unnamed)  # until their contents are stored, as is the next
    image.unread = [] if captured.files.unread.file else None


def _is_the_program(pid: int, tree: Sequence[int]) -> bool:
    """Whether the process is the rank's first or uses MPI. Any other is taken for a command that will soon end."""
    return pid == tree[0] or b"/libmpi" in procfs.read(pid, "maps")


def _capture_process(
    remote: RemoteProcess,
    report: Report,
    found: procfs.Stat,
    status: dict[bytes, bytes],
    space: AddressSpace,
    files: OpenFiles,
) -> ProcessState:
    pid = remote.pid
    if report.registers & ~_PORTABLE_REGISTERS:
        raise UnknownState("is using AMX or other registers that images do not hold. Turn them off in its libraries")
    if int(status[b"SigCgt"], 16) & _QUEUE_SIGNALS:
        raise Unsupported(
            "catches signals without going through sigaction or signal, so the batch queue's would reach it."
            " Use one of those",
            lasting=True,
        )
    if os.stat(f"/proc/{pid}/cwd").st_nlink == 0:
        raise Unsupported("has removed its current directory. Change to another first")
    if re.match(rb"/proc/\d", procfs.link(pid, "cwd")):  # on another node, that number is another process's or nobody's
        raise Unsupported("has a process's folder in /proc as its current directory. Change to another first")
    for region, mapping in space.shared:
        file = (region.device, region.inode)
        mapping.unnamed = files.number_unnamed(file, region.path, writable=mapping.opened_for_writing)
    limits, hard_limits = read_limits(pid)
    return ProcessState(
        resume_address=report.resume,
        layout=[*map(found.field, (26, 27, 45, 46, 47)), report.brk, *map(found.field, (28, 48, 49, 50, 51))],
        auxv=procfs.read(pid, "auxv"),
        cwd=files.roots.place(procfs.link(pid, "cwd")),
        cwd_may_be_absent=files.node.is_in_writable(procfs.link(pid, "cwd")),
        umask=int(status[b"Umask"], 8),
        limits=limits,
        hard_limits=hard_limits,
        timers=[],
        descriptors=files.note(remote, report),
        mappings=space.mappings,
    )


def _name_by_program_pid(file: OpenFile, path: bytes, tree: Sequence[int], pids: PidTable) -> None:
    """A file below /proc/PID is saved as one below /proc/self, with the id of the process that is meant."""
    if (found := re.fullmatch(rb"/proc/(\d+)(/.*)?", path)) and int(found[1]) in tree:
        file.place, file.number = Place(None, b"/proc/self" + (found[2] or b"/")), pids.program_pid(int(found[1]))


def _pending_signals(pid: int, report: Report, found: procfs.Stat, status: dict[bytes, bytes]) -> int:
    """The C of the first release leaves a thread's own signals with the kernel, and says so in its report."""
    own = 0
    if report.pending & ~_IGNORED_SIGNALS:
        for thread in os.listdir(f"/proc/{pid}/task"):
            own |= int(procfs.table(pid, f"task/{thread}/status")[b"SigPnd"], 16) & ~_IGNORED_SIGNALS
    if own and found.threads > 1:
        raise Unsupported("has a thread that leaves a blocked signal pending. Let the thread take the signal")
    return own | int(status[b"ShdPnd"], 16) & ~_IGNORED_SIGNALS


def check_mapped_files(ranks: Sequence[CapturedRank], context: NodeContext) -> None:
    """All who have mapped a file that one of them can change must come back on one node."""
    mappings = [
        (captured.rank, mapping)
        for captured in ranks
        for process in captured.processes
        for mapping in process.space.of_job_files
    ]
    cells, spec = context.cells, context.launch.spec
    users = {each.source: set[int]() for _, each in mappings if each.changes_its_file}
    for rank, mapping in mappings if users else ():
        users.get(mapping.source, set()).add(cells.slot_of(rank, spec))
    for place, slots in users.items():
        if place and not cells.stay_together(slots, spec):
            name = readable(place.path)
            if cells.are_of_one_cell(slots, spec):
                context.need_whole_cells(f"its processes share {name} through a mapping")
            raise CannotCut(
                f"several cells share {name} through a mapping. Give --ranks-per-cell, or use read and write"
            )
