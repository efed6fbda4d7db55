"""What a batch script's text shows of the sizes of its steps. That can only make a job larger."""

import re
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from towline.protocol.queue_commands import LAUNCHER
from towline.shell.shells import without_here_documents

_LAUNCH = re.compile(rf"\b(?P<name>{LAUNCHER.pattern})\b[\"']?(?=(?P<rest>[ \t].{{0,1000}}))")
_BRACKETS = r"\((?:[^()]|\((?:[^()]|\((?:[^()]|\([^()]*+\))*+\))*+\))*+\)"
WORD = re.compile(rf"""(?:\${_BRACKETS}|`[^`]*+`|"[^"]*+"|'[^']*+'|[^\s;|&)#])++|[;|&)#]""")
_SIZES = {
    **dict.fromkeys(("n", "np", "ntasks"), "ranks"),
    **dict.fromkeys(("ntasks-per-node", "tasks-per-node", "ppn", "perhost", "npernode", "N"), "per node"),
}
_OF_SRUN = _SIZES | {"N": "nodes", "nodes": "nodes", "c": "cores", "cpus-per-task": "cores"}
_FLAG = re.compile(r"--?([A-Za-z][A-Za-z_-]*)=?(.*)")
_WITHOUT_VALUE = re.compile(
    r"[lKOuvQE]+|label|exact|exclusive|over\w+|unbuffered|verbose|kill-on-bad-exit|multi-prog|allow-run-as-root"
)
_NESTING = re.compile(
    r"(?m)(?:^|[;&|)]|\b(?:then|do)\b)[ \t]*+"
    r"(?:(?P<opens>(?:if|case|switch)\b|\{(?=\s))|(?:fi|esac|endif|endsw)\b|\}(?!\S))"
)
_AFTER_A_TEST = re.compile(r"(?:&&|\|\|)\s*+[^\n;]*")
_NUMBER = re.compile(r"\b(\w+) ?= ?[\"']?([0-9]{1,5})\b")


class SeenStep(NamedTuple):
    launcher: str
    # Between colons: the word that gives each size. Also "overcommit", and "doubtful" if flags may be the program's.
    parts: list[dict[str, str]]


class Width(NamedTuple):
    """The most cores that a step is seen to ask for on one node."""

    of_any: int = 0
    of_srun: int = 0  # which, unlike mpiexec, puts no two ranks on a core. In doubt it is the least


def code_of(script: str) -> str:
    return re.sub(r"(?m)^[ \t]*#.*", "", script).replace("\\\n", " ")


def _unconditional(code: str) -> str:
    """Without its branches and functions."""
    kept, depth, start = [], 0, 0
    for found in _NESTING.finditer(code):
        if not depth:
            kept.append(code[start : found.start()])
        depth, start = depth + 1 if found["opens"] else max(0, depth - 1), found.end()
    return _AFTER_A_TEST.sub("", "\n".join([*kept, "" if depth else code[start:]]))


def _steps_in(code: str) -> Iterator[SeenStep]:
    for found in _LAUNCH.finditer(code):
        step, is_in_command, is_past_variable = SeenStep(found["name"], [{}]), False, False
        sizes, words = _OF_SRUN if step.launcher == "srun" else _SIZES, WORD.findall(found["rest"])
        while words and (word := words.pop(0)) not in ";|&)#":
            if word == ":":
                step.parts.append({})
                is_in_command = is_past_variable = False
            elif is_in_command or not (flag := _FLAG.fullmatch(word)):
                is_in_command |= not re.fullmatch(r"\$\{?\w+\}?", word)  # which may hold more flags
                is_past_variable = True
            elif _WITHOUT_VALUE.fullmatch(flag[1]):
                step.parts[-1] |= {"overcommit": ""} if flag[1] in ("O", "overcommit") else {}
            else:
                value = flag[2] or (words.pop(0) if words and words[0][0] not in "-;|&)#" else "")
                step.parts[-1] |= {"doubtful": ""} if is_past_variable else {}
                if mapping := re.match(r"ppr:(.+):node", value):
                    step.parts[-1]["per node"] = mapping[1]
                elif flag[1] in sizes:
                    step.parts[-1].setdefault(sizes[flag[1]], value)
        yield step


def widest_step(script: str, nodes: int, tasks: int, *, names_nodes: bool) -> Width:
    """In a job of so many nodes and tasks. It knows numbers, and variables that are set to numbers."""
    code = code_of(script)
    sure = _unconditional(own := without_here_documents(code))
    least = dict(sorted(_NUMBER.findall(own), key=lambda each: -int(each[1])))
    surely_set = {name: least.get(name, value) for name, value in _NUMBER.findall(sure)}
    # A step that may not run is believed about the cores of a rank, but not that it has more ranks than the job.
    of_doubtful = _widest_in(own, least, nodes, tasks, most_per_node=-(-tasks // nodes)).of_srun
    of_srun = max(of_doubtful, _widest_in(sure, surely_set, nodes, tasks).of_srun)
    searched, values = (code, dict(_NUMBER.findall(code))) if names_nodes else (own, least)
    return Width(_widest_in(searched, values, nodes, tasks).of_any, of_srun)


def _widest_in(code: str, values: Mapping[str, str], nodes: int, tasks: int, most_per_node: int = 0) -> Width:
    def number(word: str) -> int:
        name = found[1] if (found := re.match(r"""["']?\$?\{?(\w+)""", word)) else ""
        return int(text) if re.fullmatch("[0-9]{1,5}", text := values.get(name) or name) else 0

    def on_a_node(part: dict[str, str]) -> int:
        ranks, per_node, own, cores = (number(part.get(each, "")) for each in ("ranks", "per node", "nodes", "cores"))
        ranks = ranks or tasks * (not per_node)
        per_node = max(-(-ranks // (own or nodes)), min(per_node, ranks or per_node), 1)
        return min(per_node, most_per_node or per_node) * (cores or 1)

    widest = Width()
    for launcher, parts in _steps_in(code):
        are_apart = sum(number(part.get("nodes", "")) or nodes for part in parts) <= nodes
        width = max(map(on_a_node, parts)) if are_apart else sum(map(on_a_node, parts))
        is_strict = launcher == "srun" and not parts[0].keys() & {"overcommit", "doubtful"}
        widest = Width(max(widest.of_any, width), max(widest.of_srun, width * is_strict))
    return widest
