"""A job's steps. Each has its own command, placement, MPI world, stdin, output and exit status.

A job's *planned* steps follow from its description: `before`, then its ranks or its batch script, then `after`. A
*launched* step is one that a script asks for with `srun` or `mpiexec`.

A step is placed on the job's slots, which are numbered like the ranks of a plain job, so its placement holds through
every move. A *serial* step has no slots and no MPI world: it is one process on the lead's node.

A process is named by its step and rank. Where one number is needed, as in images and in C, that is its *id*: its rank
plus its step's `first_id`. protocol/spawned.py has the ids of the processes that a rank spawns.
"""

import bisect
import itertools
from collections.abc import Iterable
from functools import cached_property
from typing import Literal

import msgspec

from towline.protocol.base import Record
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.spawned import SPAWNS_PER_RANK, is_spawned, name_of, root_rank_of

Span = tuple[int, int]  # from the first number up to, but without, the second
BEFORE, MAIN, AFTER = range(3)  # the numbers of the planned steps
FIRST_LAUNCHED = 3


def spans_of(numbers: Iterable[int]) -> list[Span]:
    """Keeps their order."""
    runs = (list(run) for _, run in itertools.groupby(enumerate(numbers), lambda pair: pair[1] - pair[0]))
    return [(run[0][1], run[-1][1] + 1) for run in runs]


def numbers_in(spans: Iterable[Span]) -> list[int]:
    return [number for span in spans for number in range(*span)]


NOWHERE = b"/dev/null"


class StepProgram(Record):
    """Consecutive ranks of a launched step that run the same command.

    A *pattern* is filled in by `%` with each rank's `rank`, its `node` within the step, and that node's `host`.
    """

    ranks: int
    argv: list[bytes]
    directory: bytes  # as the job's processes name it
    env: dict[bytes, bytes | None] = {}  # how its variables differ from the launcher's. None removes one
    input: bytes = b""  # the pattern of a file that each rank reads, in place of the launcher's stdin
    output: bytes = b""  # the same for stdout...
    error: bytes = b""  # ...and for stderr


class Layout(Record):
    """Where consecutive ranks of a launched step may go. A node is an index into `queue_nodes.nodes_of`."""

    ranks: int
    among: list[Span]  # the nodes that it may take
    cores: int = 0  # for each rank. 0: those of a slot, or fewer if the ranks fit no other way
    threads: int = 0  # each rank's OMP_NUM_THREADS, unless the script sets that
    required: list[int] = []  # nodes that it must take
    least_nodes: int = 1
    most_nodes: int = 0  # 0: no limit, as for the next
    most_per_node: int = 0
    packs: bool = False  # it fills one node before the next. Otherwise the ranks are shared out evenly
    plane: int = 0  # if not 0, ranks are numbered round the nodes, so many at a time
    node_of_ranks: list[int] = []  # if given, it takes the place of all other rules about nodes


class StepRequest(Record):
    """What a launcher asks for. Whatever its flags mean must be said here."""

    launcher: str  # as it was called, such as "srun"
    name: bytes = b""  # that `srun -J` gives it
    env: dict[bytes, bytes] = {}  # the launcher's own
    programs: list[StepProgram] = []
    layouts: list[Layout] = []
    overlaps: bool = False  # it waits for no core, and keeps none from others
    overcommits: bool = False  # it may have more ranks than cores
    readers: list[Span] = []  # the ranks that get the launcher's stdin
    only_printer: int | None = None  # the one rank whose output comes out of the launcher
    label: bytes = b""  # a pattern that goes before each line of output. It may also hold the `stream`
    appends: bool = False  # to its output files
    merges_errors: bool = False  # stderr goes where stdout does
    ends_at_failure: bool = False  # any rank's failure ends it, even where no other rank can be waiting for that one
    limit_s: float = 0.0  # if not 0, it is killed when it has run this long...
    limit_status: int = 0  # ...and gives this status
    grace_s: float = 0.0  # if not 0, its ranks get SIGTERM at that limit, and are killed only this much later
    wait_s: float = 0.0  # if not 0, it is killed this long after the first of its ranks has ended
    waits_for_background: bool = False  # as for a plain job. If not, what its ranks leave behind is killed
    killed_by: list[int] = []  # the signals to the launcher that kill the ranks. Others are passed on to them
    describes_size: bool = False  # SLURM_NTASKS and its like give the ranks the step's size, and not the job's

    @property
    def ranks(self) -> int:
        return sum(program.ranks for program in self.programs)

    def layout_of(self, rank: int) -> Layout:
        ends = itertools.accumulate(layout.ranks for layout in self.layouts)
        return next(layout for layout, end in zip(self.layouts, ends, strict=True) if rank < end)


class Inherited(Record):
    """What a launched step's ranks take over from the launcher's process."""

    umask: int
    soft_limits: dict[int, int]  # by RLIMIT number
    has_input: bool  # its stdin is neither /dev/null nor withheld
    joins_outputs: bool  # its stdout and stderr lead to one place, so each rank gets one pipe for both
    has_withheld_input: bool = False  # so the ranks get that in its place: see pilot/node/scripts/withheld_stdin.py


class Step(Record, dict=True):
    number: int
    name: str
    first_id: int
    slots: list[Span] = []  # of its ranks, in their order. Empty for a serial step
    programs: list[Program] = []  # of a planned step
    request: StepRequest | None = None  # of a launched step, as is `inherited`
    inherited: Inherited | None = None
    # What becomes of the processes that its ranks leave behind. Helpers run on, beside the steps that follow.
    background: Literal["awaited", "killed", "helpers"] = "awaited"
    cores: list[Span] = []  # those that a launched step holds. They are numbered through all of the job's slots
    has_own_cores: bool = True  # each rank has just its slot's cores, and no other step was using them at its start

    @property
    def is_serial(self) -> bool:
        return not self.slots

    @property
    def counts(self) -> list[int]:
        """How many ranks run each program."""
        return [each.ranks for each in self.request.programs] if self.request else [p.ranks for p in self.programs]

    @property
    def ranks(self) -> int:
        return sum(self.counts)

    def reads_input(self, rank: int) -> bool:
        """Whether that rank of a launched step gets its launcher's stdin."""
        return self.request is not None and any(start <= rank < end for start, end in self.request.readers)

    def program_index(self, rank: int) -> int:
        return next(index for index, end in enumerate(itertools.accumulate(self.counts)) if rank < end)

    @cached_property
    def _ranks_up_to(self) -> list[int]:
        """The end of each of `slots`, as a rank. A step whose ranks go round the nodes has one for each rank."""
        return list(itertools.accumulate(end - start for start, end in self.slots))

    def slot_of(self, rank: int) -> int:
        index = bisect.bisect_right(self._ranks_up_to, rank)
        return self.slots[index][1] - self._ranks_up_to[index] + rank

    def id_of(self, rank: int) -> int:
        """`rank` may also be the number that a spawned process has in the step's world."""
        return rank + self.first_id * (SPAWNS_PER_RANK if is_spawned(rank) else 1)

    def rank_of(self, process: int) -> int:
        return process - self.first_id * (SPAWNS_PER_RANK if is_spawned(process) else 1)

    def includes(self, process: int) -> bool:
        return 0 <= root_rank_of(process) - self.first_id < self.ranks

    def name_of(self, process: int) -> str:
        if self.is_serial:
            return self.name
        return name_of(self.rank_of(process)) + (f" of {self.name}" if self.request else "")

    def ranks_by_node(self, slots_by_node: Iterable[Iterable[int]]) -> list[list[int]]:
        """Where its ranks run, given the slots that each node holds."""
        held = list(slots_by_node)
        node_of = {slot: node for node, slots in enumerate(held) for slot in slots}
        placed: list[list[int]] = [[] for _ in held]
        for rank, slot in enumerate(numbers_in(self.slots)):
            placed[node_of[slot]].append(rank)
        return [[0], *placed[1:]] if self.is_serial else placed


def planned_steps(spec: JobSpec) -> list[Step]:
    """In their order. Their ids are those by which clients name their output, and which stored images hold."""
    main = Step(number=MAIN, name="the ranks", first_id=0, slots=[(0, spec.ranks)], programs=spec.programs)
    if spec.batch:
        script = msgspec.structs.replace(spec.programs[0], ranks=1)
        main = Step(number=MAIN, name="the batch script", first_id=0, programs=[script])
        main.background = "awaited" if spec.linger_s else "killed"
    before = [_shell_step(BEFORE, "before", -1, spec.before)] if spec.before else []
    after = [_shell_step(AFTER, "after", spec.ranks, spec.after)] if spec.after else []
    return [*before, main, *after]


def _shell_step(number: int, option: str, first_id: int, command: str) -> Step:
    shell = Program(ranks=1, argv=["sh", "-e", "-c", command], executable="/bin/sh", source="site")
    step = Step(number=number, name=f"the `{option}` step", first_id=first_id, programs=[shell])
    step.background = "helpers" if number == BEFORE else "awaited"
    return step
