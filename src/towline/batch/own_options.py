"""Lets Towline's own options override a script's directives, in the same way whoever submits the script.

A job that another submits gets the #TOWLINE lines of its own script. It gets the sizes, time and name of the first
command line only if its script is like the first one. The options of the call itself override both.
"""

import dataclasses
import os
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

from blake3 import blake3
from msgspec import UNSET
from msgspec.structs import asdict

from towline.batch.directives import Directive
from towline.batch.plan import node_size_of
from towline.batch.request import Request
from towline.batch.script_uses import programs_of
from towline.batch.units import parse_duration, parse_size
from towline.protocol.base import Refusal
from towline.protocol.jobs import SuccessCheck
from towline.protocol.own_options import FirstScript, Likeness, Options

_MOST_PROGRAMS = 16  # each member's spec holds them
SIZES = ("ranks", "cores_per_rank", "memory_per_rank_bytes")
OVERRIDING = (*SIZES, "time_s", "name")  # the options for which the queues have directives
# The field of `Options` for each field of `Job` that has one.
OPTION_FOR = {name.removesuffix("_bytes").removesuffix("_s"): name for name in Options.__struct_fields__}


def own_lines(directives: Iterable[Directive]) -> list[Directive]:
    return [each for each in directives if each.mark == "TOWLINE" and not each.why_unread]


def settings_named_in(options: Sequence[str]) -> Iterator[tuple[str, str, str]]:
    """Each option, the name of its setting, and its value, which is empty if it has none."""
    words = iter(options)
    for word in words:
        option, equals, value = word.partition("=")
        name = "ranks" if option in ("-n", "-np") else option.removeprefix("--").replace("-", "_")
        yield option, name, value if equals else next(words, "")


def parsed_options(settings: Mapping[str, Any], fill: Callable[[str, str], str] = lambda _, text: text) -> Options:
    """`fill` is given the name and the value of each setting that is a text."""

    def read(name: str, text: str) -> Any:
        if name in ("ranks", "cores_per_rank"):
            return int(float(text))
        if name in ("memory_per_rank", "time"):
            return parse_duration(text) if name == "time" else parse_size(text)
        return fill(name, text)

    return Options(**{OPTION_FOR[name]: read(name, str(settings[name])) for name in OPTION_FOR if settings.get(name)})


def combined(options: Iterable[Options], without: Collection[str] = ()) -> Options:
    """Later ones override earlier ones."""
    given = {name: value for each in options for name, value in asdict(each).items() if value is not None}
    return Options(**{name: value for name, value in given.items() if name not in without})


def settled_by(call: Request) -> set[str]:
    """Those of `OVERRIDING` that the options of `sbatch` or `qsub` give."""
    part = call.part
    values = (part.tasks or part.tasks_per_node, part.cores_per_task, part.has_memory, call.time_s, call.name)
    return {name for name, value in zip(OVERRIDING, values, strict=True) if value}


def likeness_of(script: str, text: str, directives: Sequence[Directive], request: Request) -> Likeness:
    """`request` has the directives alone."""
    parts = map(dataclasses.asdict, request.components)
    header = "\n".join(str(each) for each in directives if not each.why_unread)
    return Likeness(
        name=os.fsencode(request.name or os.path.basename(script)).decode(errors="replace"),
        sizes=[{name: value for name, value in part.items() if isinstance(value, int)} for part in parts],
        directives=header and blake3(os.fsencode(header)).hexdigest(8),
        programs=sorted(zlib.crc32(os.fsencode(each)) for each in programs_of(text))[:_MOST_PROGRAMS],
    )


def _is_leg(new: Likeness, first: Likeness) -> bool:
    """Equal directives prove nothing, since a model and its serial analysis may both ask for one node or one task."""
    if new.name == first.name:
        return True
    if not new.directives:
        return False
    if any(part.keys() & {"tasks", "tasks_per_node"} for part in new.sizes):
        return set(first.programs) <= set(new.programs)
    return not set(first.programs).isdisjoint(new.programs)


def runs_same_programs(new: Likeness, first: Likeness) -> bool:
    """A stricter test than for the options, since two scripts with no launcher may share no more than `echo`."""
    return _is_leg(new, first) and set(first.programs) <= set(new.programs)


def options_for(first: FirstScript, likeness: Likeness, lines: Iterable[str], call: Request) -> Options:
    """For a script that a job submits. `call` has the options of that call alone."""
    old, own = first.likeness, combined(first.lines[line] for line in lines)
    old_own = combined(first.lines.values())
    is_namesake = likeness.name == old.name or "" != likeness.directives == old.directives
    has_same_sizes = likeness.sizes == old.sizes and all(getattr(own, name) == getattr(old_own, name) for name in SIZES)
    has_same_nodes = call.part.nodes in (None, first.nodes)
    is_leg = _is_leg(likeness, old)
    withheld = set() if is_namesake and is_leg else {"name"}
    if not (has_same_sizes and is_leg):
        withheld |= {*SIZES, "time_s"}
    given = combined([first.given] if first.given else [], without=withheld | (set() if has_same_nodes else {"ranks"}))
    return combined([own, given], without=settled_by(call))


def success_check(options: Options) -> SuccessCheck | None:
    if not options.success_text:
        return None
    return SuccessCheck(text=options.success_text, file=options.success_file, step=options.success_step or UNSET)


def override(request: Request, options: Options) -> None:
    if options.ranks and len(request.components) > 1:
        raise Refusal("the script asks for several kinds of nodes, so -n cannot give its size. Leave -n out")
    for part in request.components:
        if options.ranks and node_size_of(part) == "whole":
            part.hardware.told = "node"
        elif options.ranks or options.cores_per_rank:
            part.hardware.told = "slots"
        if options.ranks:
            part.tasks, part.most_nodes = options.ranks, None
        part.cores_per_task = options.cores_per_rank or part.cores_per_task
        if options.memory_per_rank_bytes:
            part.set_memory("core_bytes", options.memory_per_rank_bytes // (part.cores_per_task or 1))
    request.name, request.time_s = options.name or request.name, options.time_s or request.time_s
