"""Finds the variables that the programs which a profile runs may read.

No trace shows those. A standard command's lookups are watched, and a shell script's code is read. Any other program may
read any variable.
"""

import contextlib
import os
import re
import shutil
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

from towline.host.elf import is_elf
from towline.programs.profile.profile_reads import Reads
from towline.programs.profile.profile_watch import uses_in_login
from towline.shell.shell_text import read_script

ANY_NAME = "*"
_OTHER_LANGUAGE = re.compile(r"(.*/)?(tclsh|python|perl|ruby|lua|node|R|Rscript|julia|php|java)[\d.]*")
_INTERPRETER = r"(?:(?:ba|da|k|z|t?c|tcl)?sh|python|perl|ruby|lua|node|Rscript|julia|[gm]?awk|make|envsubst)[\d.]*"
_RUNS_CODE = re.compile(rf"(?<![\w.-]){_INTERPRETER}[ \t].*")
_INLINE = re.compile(rf"(?<![\w.-]){_INTERPRETER} [^\n']*?(?:'([^']*)'|<<-? *['\"\\]?(\w+)(?s:(.*?))\n\s*\2\b)")
# The trials cover what the system's own commands and the tools that set software up do.
_TOOL = re.compile(r"(.*/)?(lmod/.*|modulecmd[^/]*|conda|(micro)?mamba|spack)")
_KNOWN = re.compile(rf"(/usr)?/s?bin/[^/]+|{_TOOL.pattern}|.*/{_INTERPRETER}")
_COMMENT = re.compile(r"(?m)^[ \t]*#.*")
_NOT_RUN = re.compile(r"(?m)^[ \t+]*(#|alias ).*")
_TRACED = re.compile(r"(?m)^\++ (?!'?\[|(?:test|export|local|declare|case|for) |\w+=(?:'.*'|\S*)$).*")
_VARIABLE = re.compile(r"\$\{?[?#]?([A-Za-z_]\w*)\}?")
_LOOKUP = re.compile(r"""(?i)\b(?:(?:get)?env|environ(?:\.get)?)(?: *[(\[{] *["']?|\.| (?=\w+\]))(\w+)""")
_OF_ANY_PROGRAM = re.compile(r"TMPDIR|TE?MP|TZ|LANG|LC_\w+|OMP_\w+|HOME|USER|PWD|TERM|COLUMNS|LINES")
_IN_SHELL = re.compile(r"#!.*\b(ba|da|k|z|t?c)?sh\b")
_SET_OUTRIGHT = re.compile(r"\b(\w+)=(?![^\n;]*\b\1\b)")
_SET_BY_A_COMMAND = re.compile(r"\b(?:for +(\w+)|(?:read|local|getopts +\S+)((?: +[\w-]+)+))")
_MOST_BYTES = 64 << 20


def read_by_programs(shell: str, reads: Reads, env: Mapping[str, str], assigned: Collection[str]) -> set[str]:
    """`env` has the profile's results. For an `assigned` variable, any mention counts."""
    trace = _NOT_RUN.sub("", reads.code)
    commands = "\n".join(_TRACED.findall(trace)) if shell.endswith("bash") else trace  # only bash traces all of them
    names, seen = set(_LOOKUP.findall(trace)), set(map(os.path.realpath, reads.sourced))
    for path in filter(os.path.isfile, env.get("_LMFILES_", "").split(":")):
        names.update(_LOOKUP.findall(_COMMENT.sub("", read_script(Path(path)))))
    codes = [quoted or document for quoted, _, document in _INLINE.findall(trace)]
    waiting = list(_programs_in(commands, env, env.get("HOME", "/")))
    while waiting:
        if (path := os.path.realpath(named := waiting.pop())) in seen or any(map(_KNOWN.fullmatch, (path, named))):
            continue
        seen.add(path)
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if is_elf(Path(path)):
                names.add(ANY_NAME)
            else:
                codes.append(code := _COMMENT.sub("", os.fsdecode(file.read(_MOST_BYTES))))
                waiting += _programs_in(code, env, os.path.dirname(path))
                waiting += _parts_of(code, env, os.path.dirname(path))
    for code in codes:
        names.update(_VARIABLE.findall(code), _LOOKUP.findall(code), set(re.findall(r"\w+", code)) & set(assigned))
    return names


def read_by_libraries(shell: str, start: Mapping[str, str], assigned: Collection[str]) -> set[str]:
    """Those of the `assigned` that its programs look up as it runs, or that their shell scripts name."""
    uses = [use for use in uses_in_login(shell, start) if not any(map(_TOOL.fullmatch, use.command))]
    if any(_OTHER_LANGUAGE.fullmatch(use.command[0]) for use in uses):
        return {ANY_NAME}
    names = {use.variable for use in uses}
    for path in {use.file for use in uses if os.path.isfile(use.file) and not use.file.startswith(("/proc/", "/sys/"))}:
        with contextlib.suppress(OSError):
            if _IN_SHELL.match(text := read_script(Path(path))):
                code = _COMMENT.sub("", text)
                own = " ".join([*_SET_OUTRIGHT.findall(code), *map("".join, _SET_BY_A_COMMAND.findall(code))])
                names.update(set(_VARIABLE.findall(code)).difference(own.split()))
    return {name for name in assigned if name in names and not _OF_ANY_PROGRAM.fullmatch(name)}


def _programs_in(code: str, env: Mapping[str, str], folder: str) -> Iterator[str]:
    yield from filter(None, (shutil.which(word, path=env.get("PATH")) for word in _words(code, env)))
    yield from _files(" ".join(_RUNS_CODE.findall(code)), env, folder)


def _parts_of(code: str, env: Mapping[str, str], folder: str) -> Iterator[str]:
    """What a script sources, and the programs and modules beside it that it names."""
    yield from _files(" ".join(re.findall(r"(?<![^\s;])(?:\.|source) .*", code)), env, folder)
    for word in map(os.path.basename, _words(code, env)):
        yield from filter(None, [shutil.which(word, path=folder)])
        yield from filter(os.path.isfile, [f"{folder}/{word.replace('.', '/')}.py"])


def _files(text: str, env: Mapping[str, str], folder: str) -> Iterator[str]:
    paths = (os.path.join(folder, each) for word in _words(text, env) for each in (word, os.path.basename(word)))
    return filter(os.path.isfile, paths)


def _words(code: str, env: Mapping[str, str]) -> set[str]:
    text = _VARIABLE.sub(lambda found: env.get(found[1], ""), code.replace("~/", "$HOME/").replace('"', ""))
    return set(re.findall(r"[\w./+@-]+", text)) | set(re.findall(r"'(/[^'\n\0]+)'", text))
