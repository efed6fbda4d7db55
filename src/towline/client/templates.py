"""Fills a member's values into input files, such as namelists. The files themselves stay as they are."""

import fnmatch
import functools
import os
import re
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from towline.client.placeholders import INTERPRETER, Values, fill
from towline.programs.shell_text import COMMAND_START
from towline.protocol.base import Refusal
from towline.store.tree_in import Filled

MAX_TEMPLATE_BYTES = 4 << 20
_SCRIPT_NAME = re.compile(
    r"\.((ba|t?c|k|z)?sh|fish|py|pl|rb|js|jl|R|r|lua|tcl|m|ncl|awk|sed|gp|slurm|sbatch|pbs)(\.|$)"
)
_FOLDER = r"""['"]?(?:\$\((?:[^()\n]|\([^()\n]*\))*\)|`[^`\n]*`)?\S*/"""  # also as in "$(dirname "$0")"/
_BINDING = re.compile(r"\b(?:(?P<assigned>\w+)=|for[ \t]+(?P<looping>\w+)[ \t]+in[ \t])")
_WORD_END = r"""(?=$|[\s;&|)}`'"])"""


class Templates:
    """A whole submission uses one instance, so that a template that members share is read once."""

    def __init__(self, entries: Sequence[str]) -> None:
        self._entries = entries
        self._read = functools.lru_cache(len(entries))(_read)
        self._text_of_script = functools.lru_cache(256)(_text_of_script)

    def fill(self, directory: Path, values: Values, commands: Sequence[str], code: Collection[Path]) -> Filled:
        """`commands` are the job's command lines, and `code` the files that it is seen to run."""
        filled = {}
        for source, name in self._pairs(values):
            if name.startswith("/") or name.split("/")[0] in ("..", "."):
                raise Refusal(f"say where in the working directory the template {source} goes, as in {source}:data")
            if (directory / name).is_dir() or not (directory / name).parent.is_dir():
                raise Refusal(f"the template {source} cannot become {name}: name a file in a folder that exists")
            text = self._read(directory / source)
            is_script = text.startswith("#!") or any(_SCRIPT_NAME.search(os.path.basename(n)) for n in (source, name))
            callers = [*commands, *map(self._text_of_script, code)]
            try:
                result = fill(text, values, shell=is_script or any(_runs(caller, name) for caller in callers))
            except Refusal as refusal:
                raise Refusal(f"in the template {source}: {refusal}") from None
            if result == text:
                raise Refusal(f"the template {source} has nothing to fill in. Write {{member}} or {{COLUMN}} in it")
            filled[os.fsencode(name)] = directory / source, result.encode(errors="surrogateescape")
        return filled

    def made_from(self, path: Path, directory: Path, values: Values) -> Path | None:
        """The job's file that is filled from this one, if it is a template."""
        real = os.path.realpath(path)
        names = (name for source, name in self._pairs(values) if os.path.realpath(directory / source) == real)
        return next((directory / name for name in names), None)

    def _pairs(self, values: Values) -> Iterator[tuple[str, str]]:
        for entry in self._entries:
            source, _, name = fill(entry, values).partition(":")
            yield source, os.path.normpath(name or source)


def _runs(caller: str, name: str) -> bool:
    """Whether that text starts the file, sources it or gives it to an interpreter."""
    if _sources(caller, name):
        return True
    if (base := os.path.basename(name)) not in caller:
        return False
    reader = rf"(\.|source|(\S*/)?{INTERPRETER.pattern})([ \t]+-\S+)*([ \t]+|[ \t]*<[ \t]*)"
    started = rf"(^|[;&|(`])[ \t]*(exec[ \t]+)?\./{re.escape(name)}"
    read = rf"(^|[\s;&|(`'\"]){reader}['\"]?(\S*/)?{re.escape(base)}"
    return bool(re.search(rf"({started}|{read})($|[\s;&|)`'\"])", caller, re.MULTILINE))


@functools.lru_cache(256)
def _sources(caller: str, name: str) -> bool:
    """Whether a shell reads the file as commands: by its name, through a variable, or through a command's output."""
    base = re.escape(os.path.basename(name))
    for found in _BINDING.finditer(caller):
        variable, value = found["assigned"] or found["looping"], caller[found.end() : found.end() + 1000]
        if found["assigned"]:
            is_meant = bool(re.match(rf"""['"]?(?:\$\{{\w+:?-)?(?:{_FOLDER})?{base}{_WORD_END}""", value))
        else:
            patterns = re.split(r"[;\n]", value)[0].split()
            is_meant = any(fnmatch.fnmatch(name, os.path.normpath(each)) for each in patterns)
        if is_meant:
            rebound = rf"\bfor[ \t]+{variable}[ \t]|(?:^|;[ \t]*){variable}="  # on no condition, by the look of it
            reach = re.split(rebound, caller[found.end() :], maxsplit=1, flags=re.MULTILINE)[0]
            if _is_sourced(rf"\$\{{?{variable}", reach):
                return True
    return _is_sourced(base, caller)


def _is_sourced(pattern: str, text: str) -> bool:
    """A `grep` that picks some lines is no sign, since scripts read single numbers from a namelist that way."""
    file = rf"""['"]?(?:{_FOLDER})?['"]?{pattern}{_WORD_END}"""
    whole = r"(?:(?:cat|grep[ \t]+-\w*v)\w*\b[^)`|\n]*[ \t<]|<[ \t]*)"
    output_of = rf"""(?:(?:\.|source)[ \t]+<\(|eval[ \t]+"?(?:\$\(|`)){whole}"""
    return bool(re.search(rf"{COMMAND_START}(?:(?:\.|source)[ \t]+|{output_of}){file}", text, re.MULTILINE))


def _text_of_script(path: Path) -> str:
    with path.open("rb") as file:
        data = file.read(MAX_TEMPLATE_BYTES)
    return "" if b"\0" in data else data.decode(errors="surrogateescape")


def _read(path: Path) -> str:
    """Bytes that are not UTF-8, as in an old comment, come out as they went in."""
    try:
        if not path.is_file():
            raise Refusal(f"the template {path} does not exist, or is no file")
        with path.open("rb") as file:
            data = file.read(MAX_TEMPLATE_BYTES + 1)
    except OSError as error:
        raise Refusal(f"cannot read the template {path}: {error.strerror}") from None
    if len(data) > MAX_TEMPLATE_BYTES or b"\0" in data:
        raise Refusal(f"the template {path} must be text of up to {MAX_TEMPLATE_BYTES >> 20} MiB, and not UTF-16")
    return data.decode(errors="surrogateescape")
