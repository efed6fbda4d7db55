"""What a script asks of its queue, and how options fill that in. slurm.py and pbs.py have the options."""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from towline.batch.arrays import parse_array
from towline.protocol.queue_ids import parse_id
from towline.protocol.queue_job import EarlySignal, Ending, Queue
from towline.protocol.sizes import MAX_RANKS


class CannotTake(ValueError):
    """The text follows the option and the word "which"."""


@dataclass
class Hardware:
    """What a script says of its nodes themselves. Its sizes may follow from that."""

    sockets: int = 0
    cores_per_socket: int = 0
    threads_per_core: int = 0
    is_for_one_node: bool = False  # these three count even without a number of nodes
    least_cores: int = 0
    named_nodes: int = 0
    nodes_file: str = ""  # which names them
    is_whole: bool = False  # it counts on all cores of a node, however many those are
    threads: int = 0  # PBS's `ompthreads`, or what PBS takes for it
    has_tasks: bool = True  # False for a chunk of PBS's that gives only cores
    told: Literal["", "node", "slots"] = ""  # what Towline's own options have given the size of


@dataclass
class Component:
    """Nodes that are alike. Only a heterogeneous job has several. None: the script does not say."""

    nodes: int | None = None
    most_nodes: int | None = None
    tasks: int | None = None
    tasks_per_node: int | None = None
    cores_per_task: int | None = None
    node_bytes: int | None = None  # at most one of these three is set. 0: whatever the node has
    core_bytes: int | None = None
    total_bytes: int | None = None
    hardware: Hardware = field(default_factory=Hardware)

    @property
    def has_size(self) -> bool:
        return bool(self.nodes or self.tasks or self.tasks_per_node)

    @property
    def has_memory(self) -> bool:
        return (self.node_bytes, self.core_bytes, self.total_bytes) != (None, None, None)

    def set_memory(self, name: str, size_bytes: int) -> None:
        self.node_bytes = self.core_bytes = self.total_bytes = None
        setattr(self, name, size_bytes)


class Reading(NamedTuple):
    """One option, for `--dry-run`."""

    line: int
    text: str
    why_unused: str = ""


@dataclass
class Request:
    queue: Queue
    components: list[Component] = field(default_factory=lambda: [Component()])
    current: int = -1  # the component to which options go
    name: str = ""
    array: str = ""
    in_turn: bool = False  # as in `QueueJob`
    time_s: float | None = None
    signal: EarlySignal | None = None
    follows: dict[str, Ending] = field(default_factory=dict)  # by each job's id, as the script writes it
    is_singleton: bool = False
    exports_all: bool = True  # or else the script starts with a login's variables
    exports: dict[str, str | None] = field(default_factory=dict)  # None: the submitter's value
    output: str = ""
    error: str = ""
    input: str = ""
    joins: str = ""  # PBS's "oe" or "eo"
    appends: bool = False
    directory: str = ""
    shell: str = ""
    umask: int | None = None
    variables: dict[str, str] = field(default_factory=dict)  # by which the queue repeats what it was asked
    implied: dict[str, str] = field(default_factory=dict)  # as in `QueueJob`
    switches: dict[str, str] = field(default_factory=dict)  # what matters only to `sbatch` itself, such as --wrap
    readings: list[Reading] = field(default_factory=list)

    @property
    def part(self) -> Component:
        return self.components[self.current]


class Option(NamedTuple):
    apply: Callable[[Request, str], str | None]  # returns why it is not used, if so. Raises CannotTake
    value: Literal["needed", "optional", "none"] = "needed"  # an optional one is never a word of its own


def table(options: Mapping[str, Option]) -> dict[str, Option]:
    return {name: option for names, option in options.items() for name in names.split()}


def unused(why: str, value: Literal["needed", "optional", "none"] = "needed", variables: str = "") -> Option:
    def apply(request: Request, text: str) -> str:
        request.variables |= dict.fromkeys(variables.split(), text)
        return why

    return Option(apply, value)


def refused(why: str) -> Option:
    def apply(request: Request, text: str) -> None:
        raise CannotTake(why)

    return Option(apply, "optional")


def sets(name: str) -> Option:
    return Option(lambda request, text: setattr(request, name, text))


def switch(name: str, value: Literal["needed", "none"] = "none") -> Option:
    def apply(request: Request, text: str) -> str:
        request.switches[name] = text
        return "it is for the command that submits"

    return Option(apply, value)


def count(text: str) -> int:
    if not re.fullmatch(r"\d{1,9}", text, re.ASCII) or not 0 < int(text) <= MAX_RANKS:
        raise CannotTake(f"needs a number from 1 to {MAX_RANKS:,}, and has {text!a}")
    return int(text)


def add_dependencies(request: Request, text: str) -> None:
    endings: dict[str, Ending] = {"afterok": "ok", "aftercorr": "ok", "afternotok": "notok", "afterany": "any"}
    if "?" in text:
        raise CannotTake("waits for one of several jobs, and Towline can wait only for all of them")
    request.follows, request.is_singleton = {}, False
    for each in text.split(",") if text else ():
        kind, *jobs = f"afterany:{each}".split(":") if each[:1].isdecimal() else each.split(":")
        if each == "singleton":
            request.is_singleton = True
        elif (ending := endings.get(kind.removesuffix("array"))) and jobs and all(jobs):
            request.follows |= {job if (id := parse_id(job)).members else id.job: ending for job in jobs}
        else:
            raise CannotTake("must be singleton, or afterok, afterany or afternotok with job ids, as in afterok:7:8")


def set_array(request: Request, text: str) -> None:
    try:
        request.in_turn = parse_array(text)[1] == 1
    except ValueError as error:
        raise CannotTake(f"cannot be used: {error}") from None
    request.array = text


def add_exports(request: Request, text: str, *, has_escapes: bool = False) -> None:
    r"""As in `A,B=1,C='x,y'`, or with escapes `C=x\,y`."""
    comma = r"\\," if has_escapes else "(?!)"
    for each in re.findall(rf"""(?:"[^"]*"|'[^']*'|{comma}|[^,])+""", text):
        name, equals, value = each.lstrip().partition("=")
        if not re.fullmatch(r"[A-Za-z_]\w*", name, re.ASCII):
            raise CannotTake(f"has {name!a} in the place of a variable's name")
        quoted = re.fullmatch(r"""(?s)(["'])(.*)\1""", value)
        request.exports[name] = (quoted[2] if quoted else re.sub(comma, ",", value)) if equals else None


def take_options(request: Request, options: Mapping[str, Option], words: list[str], line: int = 0) -> None:
    """Removes the options from the start of `words`, which it reads as `getopt_long` does.

    Raises ValueError, whose text begins with the option.
    """
    while words and words[0].startswith("-") and words[0] != "-" and (word := words.pop(0)) != "--":
        name, joined, value = word.partition("=") if word.startswith("--") else (word[:2], word[2:], word[2:])
        shown = word
        try:
            option = _find(options, name)
            if option.value == "needed" and not joined:
                if not words:
                    raise CannotTake("needs a value")
                shown += " " + (value := words.pop(0))
            elif option.value == "none" and joined:
                if word.startswith("--"):
                    raise CannotTake("takes no value")
                words.insert(0, f"-{value}")
                shown, value = name, ""
            request.readings.append(Reading(line, shown, option.apply(request, value) or ""))
        except CannotTake as error:
            hint = ". No shell expands a directive" * bool(line and "$" in shown)
            raise ValueError(f"{shown}, which {error}{hint}") from None


def _find(options: Mapping[str, Option], name: str) -> Option:
    """A long name may be cut short."""
    names = [name] if name in options else [each for each in options if name[1] == "-" and each.startswith(name)]
    if len({options[each] for each in names}) > 1:
        raise CannotTake(f"may mean {' or '.join(sorted(names))}")
    if not names:
        raise CannotTake("is no option that Towline knows of this queue")
    return options[names[0]]
