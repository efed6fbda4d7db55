"""Finds a batch script's directives, and reads them."""

import re
import shlex
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from towline.batch import pbs, slurm
from towline.batch.request import Component, Reading, Request, take_options
from towline.protocol.base import Refusal
from towline.protocol.queue_job import Queue

OPTIONS = {"slurm": slurm.OPTIONS, "pbs": pbs.OPTIONS}
_QUEUES: dict[str, Queue] = {"SBATCH": "slurm", "PBS": "pbs"}
_DIRECTIVE = re.compile(
    r"([ \t]*)#(SBATCH|PBS|BSUB|MSUB|COBALT|OAR|PJM|TOWLINE|(?i:flux):|\$(?=[ \t]*-))(?![^\s-])(.*)"
)


class Directive(NamedTuple):
    line: int
    mark: str  # such as SBATCH
    text: str
    why_unread: str  # by its own queue too

    def __str__(self) -> str:
        return f"#{self.mark} {self.text}"

    def refusal(self, script: str, problem: object) -> Refusal:
        return Refusal(f"{script}, line {self.line}, has #{self.mark} {problem}")

    def words(self, script: str) -> list[str]:
        try:
            words = shlex.split(self.text, comments=True)
            "".join(words).encode()
        except UnicodeError:
            raise self.refusal(script, "with text that is not UTF-8: save it with that encoding") from None
        except ValueError as error:
            raise self.refusal(script, f"{self.text}, which cannot be read: {error}") from None
        return words


def directives_in(text: str) -> Iterator[Directive]:
    is_late = False
    for number, line in enumerate(text.split("\n"), 1):
        if found := _DIRECTIVE.match(line):
            why_unread = "it follows the first command" if is_late else "it is indented" * bool(found[1])
            yield Directive(number, found[2], found[3].strip(" \t\r"), why_unread)
        is_late |= bool(line.strip()) and not line.lstrip().startswith("#")


def queue_of(directives: Sequence[Directive]) -> Queue | None:
    """A script that is written for several queues is read as Slurm's."""
    marks = {each.mark for each in directives if not each.why_unread}
    return next((queue for mark, queue in _QUEUES.items() if mark in marks), None)


def read_directives(
    script: str, directives: Sequence[Directive], queue: Queue, env: Mapping[str, str], call: Request | None = None
) -> Request:
    """`env` is the submitter's. `call` has the options of `sbatch` or `qsub`, which are not applied. Raises Refusal."""
    request = _read(script, directives, queue)
    if not any(each.part.has_size or "ignore-pbs" in each.switches for each in (request, call or request)):
        _take_the_others_sizes(request, script, directives)
    for name in sorted(slurm.VARIABLES.keys() & env.keys()) if queue == "slurm" else ():
        try:
            take_options(request, slurm.OPTIONS, [f"{slurm.VARIABLES[name]}={env[name]}"] * bool(env[name]))
        except ValueError as error:
            raise Refusal(f"the variable {name} stands for {error}") from None
    return request


def _read(script: str, directives: Sequence[Directive], queue: Queue) -> Request:
    request = target = Request(queue, exports_all=queue == "slurm")
    for each in directives:
        if each.mark == "TOWLINE" or each.why_unread or _QUEUES.get(each.mark) != queue:
            why_unused = each.why_unread or "it is for another queue" * (each.mark != "TOWLINE")
            request.readings.append(Reading(each.line, str(each), why_unused))
        elif (words := each.words(script)) in (["hetjob"], ["packjob"]):
            # The script runs in the first component, and the options of `sbatch` go to that one too.
            request.components.append(Component())
            request.readings.append(Reading(each.line, words[0]))
            request.current, target = 0, Request(queue, request.components, readings=request.readings)
        else:
            try:
                take_options(target, OPTIONS[queue], words, each.line)
            except ValueError as error:
                raise each.refusal(script, error) from None
            if words:
                raise each.refusal(script, f"{each.text}, in which {words[0]!a} is no option. A comment begins with #")
            _join(request, target)
    return request


def _join(request: Request, later: Request) -> None:
    """Takes what a later component asks of the whole job. All components start together, and share their steps."""
    request.follows, request.is_singleton = later.follows | request.follows, request.is_singleton or later.is_singleton
    request.time_s = request.time_s or later.time_s
    if later.signal and not later.signal.to_script:
        request.signal = request.signal or later.signal
    if "SLURM_OVERCOMMIT" in later.variables:
        request.variables["SLURM_OVERCOMMIT"] = "1"


def _take_the_others_sizes(request: Request, script: str, directives: Sequence[Directive]) -> None:
    """`sbatch` reads #PBS lines too. A `qsub` that is given only #SBATCH lines must be Slurm's wrapper."""
    read = [each for each in directives if not each.why_unread]
    if request.queue == "slurm":
        lines = [each for each in read if each.mark == "PBS" and pbs.gives_size(each.text)]
    else:
        lines = [each for each in read if each.mark == "SBATCH"] * all(each.mark != "PBS" for each in read)
    if not lines or len(request.components) > 1:
        return
    other, own = _read(script, lines, _QUEUES[lines[0].mark]), request.part
    for part in other.components:
        if not part.hardware.has_tasks:  # Slurm then takes its cores for the least that a node must have
            part.hardware.least_cores = (part.tasks_per_node or 1) * (part.cores_per_task or 1)
            part.hardware.least_cores *= bool(part.hardware.threads)
            part.tasks_per_node = part.cores_per_task = None
        part.cores_per_task = own.cores_per_task or part.cores_per_task
        part.hardware.is_whole |= own.hardware.is_whole
        if own.has_memory:
            part.node_bytes, part.core_bytes, part.total_bytes = own.node_bytes, own.core_bytes, own.total_bytes
    taken = {each.line for each in lines}
    readings = [*other.readings, *(each for each in request.readings if each.line not in taken)]
    request.components, request.readings = other.components, sorted(readings, key=lambda each: each.line)


def refuse_misspelt(script: str, text: str) -> None:
    """Neither the queues nor the shells can read these."""
    if "\0" in text[:256]:
        raise Refusal(f"{script} is not UTF-8 text: save it with that encoding")
    if text.startswith("\N{BYTE ORDER MARK}"):
        raise Refusal(f"{script} begins with a byte order mark, which its interpreter cannot read: run dos2unix on it")
    if "\r" in text.partition("\n")[0] or ("\r\n" in text and re.search(r"(?m)^#(SBATCH|PBS)", text)):
        raise Refusal(f"{script} has Windows line endings, which its interpreter cannot read: run dos2unix on it")


def refuse_other_queues(script: str, directives: Sequence[Directive]) -> None:
    """For a script that has no directive of Slurm's or PBS's."""
    for each in directives:
        if not each.why_unread and each.mark != "TOWLINE":
            problem = "but Towline reads only #SBATCH and #PBS lines. Remove it, or add such lines with its meaning"
            raise each.refusal(script, f"{each.text}, {problem}")
