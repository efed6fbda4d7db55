"""What a batch script's text shows of the programs that it runs, and of its use of an array's id."""

import os
import re
from collections.abc import Iterable, Mapping

from towline.protocol.queue_commands import LAUNCHER
from towline.protocol.queue_job import SharedId

_COMMENT = re.compile(r"(?m)(?:^|[ \t])#.*")
_ASSIGNMENT = re.compile(r"""(?<![^\s;])(\w+)=["']?([^\s;"'`()]{1,200})["']?(?![^\s;])""")
_VARIABLE = re.compile(r"\$(\w+)|\$\{(\w+)\}")
_WORD = re.compile(r"""'[^']*'|"[^"]*"|[;|&<>)`]|[^\s;|&<>)`]+""")
_NO_PROGRAM = re.compile(r"-.*|[\d:]+[A-Z]?|\w+=.*|\$\{?(SLURM|PBS)_\w+\}?|")
_SAYS_LITTLE = re.compile(r"((ba|da|k|z|t?c)?sh|python|perl|Rscript|julia|env|time|echo|numactl|exec)[\d.]*")
_DEPENDENCY = re.compile(r"""\bafter(?:ok|any|notok|corr)?(?::["']?[\w${}]+["']?)+""")
_MESSAGE = re.compile(r"(?m)^[ \t]*echo [^\n;|&`(>]*$")
_JOBS_ID = re.compile(r"\bSLURM_JOB_?ID\b")
_ARRAYS_ID = re.compile(r"""\bSLURM_ARRAY_JOB_ID\b(?![}"]+_)""")
_ABOUT_IDS = re.compile(r"SLURM_(ARRAY_)?JOB_?ID|\bafter(ok|any|notok|corr)?:")
_SUBMISSION = re.compile(r"\b(sbatch|qsub)\b[^\n;|&`)]*")


def _expanded(code: str) -> str:
    """With the value of each variable that the code sets to one plain word."""
    values: dict[str, set[str]] = {}
    for name, value in _ASSIGNMENT.findall(code):
        values.setdefault(name, set()).add(_VARIABLE.sub(r"${\1\2}", value))
    only = {name: each.pop() for name, each in values.items() if len(each) == 1}
    return _VARIABLE.sub(lambda found: only.get(found[1] or found[2], found[0]), code)


def _program_among(words: Iterable[str]) -> str:
    """Takes what follows a launcher. An interpreter or a wrapper counts together with what it is given."""
    kept = []
    for word in words:
        if word in ";|&<>)`":
            break
        if not _NO_PROGRAM.fullmatch(word := word.strip("\"'")):
            kept.append(word if " " in word else os.path.basename(word))
            if not (_SAYS_LITTLE.fullmatch(kept[-1]) or _VARIABLE.fullmatch(word)):
                break
    return " ".join(kept)


def programs_of(text: str) -> set[str]:
    """Those that it launches, or if it names no launcher, all its commands. Legs differ in numbers, so those go."""
    code, launched = _expanded(_COMMENT.sub("", text.replace("\\\n", ""))), set()
    for found in re.finditer(r"[\w.-]+", code):
        if LAUNCHER.fullmatch(found[0]):
            words = _WORD.findall(code[found.end() : found.end() + 1000].partition("\n")[0])
            while len(words) > 2 and words[0].startswith("-"):  # a flag's value, as in `--cpu-bind cores ./model`
                has_value = "=" not in words[0] and words[1].isalpha() and words[2].startswith(("--", "./"))
                del words[: 1 + has_value]
            launched.add(_program_among(words))
    programs = launched - {""} or re.findall(r"(?m)(?:^|[;|&])[ \t]*((?:\w+[ \t]+(?=\S*[./]))?[^\s;|&=]+)", code)
    return {re.sub(r"\d+", "", each) for each in programs}


def shared_id_in(texts: Iterable[str]) -> SharedId | None:
    """As in `QueueJob`. Takes an array's script, and those that it is seen to run."""
    code = _MESSAGE.sub("", _COMMENT.sub("", "\n".join(texts)))
    rest = _DEPENDENCY.sub("", code)
    if not (_JOBS_ID.search(rest) and _ARRAYS_ID.search(rest)):
        return None
    return meaning_of_shared_id(code)


def names_run_by(text: str) -> set[str]:
    """The words that may be names of scripts which it runs. One that it submits is another job's."""
    code = _MESSAGE.sub("", _COMMENT.sub("", text.replace("\\\n", "")))
    submitted = {"".join(name) for call in _SUBMISSION.finditer(code) for name in _VARIABLE.findall(call[0])}
    code = _SUBMISSION.sub("", code)
    for name in submitted - {"".join(name) for name in _VARIABLE.findall(code)}:
        code = re.sub(rf"\b{name}=[^\s;&|(`]*", "", code)
    return set(re.findall(r"[\w.+-]+", code))


def id_lines_of(scripts: Mapping[str, str]) -> dict[str, str]:
    """As in `Submitter`. Takes the scripts' texts by their paths."""
    if not any(map(_ARRAYS_ID.search, scripts.values())):
        return {}
    lines, runs = dict[str, list[str]](), dict[str, set[str]]()
    for path, text in scripts.items():
        lines.setdefault(name := os.path.basename(path), []).extend(filter(_ABOUT_IDS.search, text.split("\n")))
        runs.setdefault(name, set()).update(names_run_by(text))
    found = {}
    for name in lines:
        reached = [name]
        for each in reached:  # which grow meanwhile
            reached += sorted((runs[each] & lines.keys()).difference(reached))
        found[name] = "\n".join(line for each in reached for line in lines[each])
    return {_as_text(name): _as_text(text) for name, text in found.items() if text}


def _as_text(decoded: str) -> str:
    return os.fsencode(decoded).decode(errors="replace")


def meaning_of_shared_id(text: str) -> SharedId:
    """By the variable that the script's dependencies name."""
    code = _MESSAGE.sub("", _COMMENT.sub("", text))
    named = " ".join(_DEPENDENCY.findall(_expanded(code)))
    means_member, means_array = bool(_JOBS_ID.search(named)), bool(_ARRAYS_ID.search(named))
    return "unclear" if means_member == means_array else "member" if means_member else "array"
