"""In a batch script, the last step must itself give the success text. This touches nothing.

Nothing tells a model's failed last leg from a tool that follows the model, so no step is taken for a tool. The user
can leave steps out, with `SuccessCheck.step`. A last step without MPI may only be showing the logs of the steps before
it, so if several of those had MPI, then the last of them must give the text too. So must the last of several legs
with like commands, if an earlier one has.
"""

import os
import re
from collections.abc import Iterable, Sequence

from towline.pilot.node.scripts.stand_ins import DATA_BYTES
from towline.pilot.node.scripts.step_pipes import MODEL_MARK, PROGRAM_MARK
from towline.pilot.node.success.programs import counted, is_common_tool
from towline.pilot.node.success.words import holds_words
from towline.protocol import gang
from towline.protocol.base import Record
from towline.protocol.jobs import SuccessCheck
from towline.protocol.steps import StepRequest

_MOST_KINDS, _LIKENESS_CHARS = 64, 1024
_RUNS_A_PROGRAM = re.compile(r"((ba|da|k|z|t?c)?sh|python|perl|Rscript|julia|env|time)[\d.]*")
_OF_CODE = r"\w*sh|i?py(?:nb)?|pl|[Rr]|jl|m|ncl|jar|gp|gnu|plt|x|exe|rb|lua|js|tcl|sql|jnl|gs|pro"
_DATA_FILE = re.compile(rf"[\w./+-]+(\.(?!(?:{_OF_CODE})$)[A-Za-z]\w*)")


def _likeness_of(argv: Sequence[bytes]) -> str:
    """Equal for legs of one model, whose commands differ only in numbers and in files of the same kind."""
    words = [word.decode(errors="replace") for word in argv]
    names = (at for at, word in enumerate(words) if not re.match(r"-|\w+=", word))
    program = next((at for at in names if not _RUNS_A_PROGRAM.fullmatch(os.path.basename(words[at]))), 0)
    rest = (found[1] if (found := _DATA_FILE.fullmatch(word)) else word for word in words[program + 1 :])
    return "\0".join([*words[: program + 1], *(re.sub(r"\d+(\.\d+)?", "0", word) for word in rest)])


class StepWords(Record):
    """Looks for the success text in what a step's ranks print."""

    text: str
    name: str
    place: int  # among the script's steps, from 1
    likeness: str = ""  # empty if it has no other legs
    is_tool: bool = False  # all its ranks run a common tool, such as `touch`
    has_model: bool = False  # a rank has called MPI_Init
    model_printed: bool = False
    others_printed: bool = False
    printed_outside_traces: bool = False  # in a line that `set -x` cannot have printed
    printed_after_model: bool = False  # as a filter behind it may do
    programs: dict[int, int] = {}  # by process: as in `Stream`
    in_model: set[int] = set()  # the processes whose MPI programs run now
    tails: dict[int, dict[int, bytes]] = {}  # by process and descriptor: its last bytes

    @property
    def has_printed(self) -> bool:
        """A wrapper round an MPI program may show an earlier leg's log."""
        return self.model_printed if self.has_model else self.others_printed

    def add(self, pieces: Iterable[gang.Piece]) -> None:
        for process, number, data in pieces:
            if number == MODEL_MARK:
                self._end_lines(process)
                (self.in_model.add if data else self.in_model.discard)(process)
                self.has_model, self.programs[process] = True, -1
            elif number == PROGRAM_MARK:
                self.programs[process] = counted(self.programs.get(process, 0), is_first=bool(data))
            elif not self.model_printed:
                tails = self.tails.setdefault(process, {})
                data = tails.get(number, b"") + data
                self._search(process, data[: data.rfind(b"\n") + 1])
                lines = 1 + self.text.count("\n")
                tails[number] = b"\n".join(data.rsplit(b"\n", lines)[-lines:])[-DATA_BYTES:]

    def finish(self) -> None:
        for process in list(self.tails):
            self._end_lines(process)
        self.in_model.clear()
        self.programs = {0: max(self.programs.values(), default=0)}  # only the highest matters now

    def _end_lines(self, process: int) -> None:
        for tail in self.tails.pop(process, {}).values():
            self._search(process, tail)

    def _search(self, process: int, data: bytes) -> None:
        if holds_words([data], self.text):
            self.model_printed |= process in self.in_model
            self.others_printed |= process not in self.in_model
            self.printed_outside_traces |= holds_words([data], self.text, skips_traces=True)
            self.printed_after_model |= self.programs.get(process) == -1


class LastSteps(Record, omit_defaults=True):
    """The step that the script launched last, and those that had not ended by then."""

    launches: int = 0
    unended: dict[int, str] = {}  # their names, by place
    ended: list[StepWords] = []
    models: list[StepWords] = []  # the last two steps to end that had MPI
    legs: dict[str, list[StepWords]] = {}  # by likeness: the first to end and the last three, in the order of launch
    log_sizes: dict[str, int] | None = None  # at the first step of a queue's script: see `script_logs.py`
    programs_before: int = 0  # that may be models, and that the script had started by its first step

    @property
    def deciding(self) -> list[StepWords]:
        """The ended steps that must each give the text."""
        return self.ended if any(each.has_model for each in self.ended) else self.models[1:] + self.ended

    @property
    def model_printed(self) -> bool:
        return any(each.model_printed for each in self.ended)

    def note_launch(self, check: SuccessCheck, request: StepRequest, name: str) -> StepWords | None:
        """None if the check leaves the step out."""
        self.launches += 1
        command = b" ".join(word for program in request.programs for word in program.argv)
        if check.step and not holds_words([command], check.step):
            return None
        self.ended, self.unended[self.launches] = [], name
        likeness = _likeness_of([word for program in request.programs for word in program.argv])
        likeness *= len(likeness) <= _LIKENESS_CHARS
        is_tool = all(is_common_tool(os.fsdecode(program.argv[0])) for program in request.programs)
        return StepWords(text=check.text, name=name, place=self.launches, likeness=likeness, is_tool=is_tool)

    def note_end(self, words: StepWords) -> None:
        words.finish()
        del self.unended[words.place]
        self.ended.append(words)
        if words.has_model:
            self.models = [*self.models[-1:], words]
        if words.likeness:
            first, *later = sorted([*self.legs.pop(words.likeness, ()), words], key=lambda each: each.place)
            self.legs[words.likeness] = [first, *later[-3:]]
            if len(self.legs) > _MOST_KINDS:
                del self.legs[next(iter(self.legs))]
