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


def read_directives(script: str, directives: Sequence[Directive], queue: Queue, env: Mapping[str, str]) -> Request:
    """`env` is the submitter's. Raises Refusal."""
    request = Request(queue, exports_all=queue == "slurm")
    for each in directives:
        if each.mark == "TOWLINE" or each.why_unread or _QUEUES.get(each.mark) != queue:
            why_unused = each.why_unread or "it is for another queue" * (each.mark != "TOWLINE")
            request.readings.append(Reading(each.line, str(each), why_unused))
        elif (words := each.words(script)) in (["hetjob"], ["packjob"]):
            request.components.append(Component())
            request.readings.append(Reading(each.line, words[0]))
        else:
            try:
                take_options(request, OPTIONS[queue], words, each.line)
            except ValueError as error:
                raise each.refusal(script, error) from None
            if words:
                raise each.refusal(script, f"{each.text}, in which {words[0]!a} is no option. A comment begins with #")
    for name in sorted(slurm.VARIABLES.keys() & env.keys()) if queue == "slurm" else ():
        try:
            take_options(request, slurm.OPTIONS, [f"{slurm.VARIABLES[name]}={env[name]}"] * bool(env[name]))
        except ValueError as error:
            raise Refusal(f"the variable {name} stands for {error}") from None
    return request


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
