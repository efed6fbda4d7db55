"""Reads the launchers' lines among a compiled program's constants, as shell code."""

import os
import re
from pathlib import Path

from towline.programs.mentions import constants_of
from towline.programs.spare_commands import starts_commands
from towline.protocol.queue_commands import LAUNCHER

_LINE = re.compile(rf"(?:{LAUNCHER.pattern}) [ -~]{{0,500}}")
_ONE_WORD, _COUNT_FLAG = re.compile(rf"[\0/]({LAUNCHER.pattern})\0"), re.compile(r"\0(-np?|--ntasks)\0")
_COMPUTED_COUNT = re.compile(r"(?<!\S)(-np?|--ntasks)(?:[ =]?%\w+|[ =]?$| (?= ))")
_COUNTS_CORES = re.compile(r"SLURM_(CPUS_ON_NODE|JOB_CPUS_PER_NODE)|/proc/cpuinfo|\bnproc\b")


def launches_in(path: Path) -> str:
    """If it names a count of cores anywhere, that is taken for each number that it fills in."""
    constants = os.fsdecode(constants_of(str(path))) if starts_commands(path) else ""
    lines = "\n".join(found[0] for found in _LINE.finditer(constants))
    if (launcher := _ONE_WORD.search(constants)) and _COUNT_FLAG.search(constants):  # as for `execlp`
        lines += f"\n{launcher[1]} -n"
    if not (lines and _COUNTS_CORES.search(constants)):
        return ""
    return "\n".join(_COMPUTED_COUNT.sub(r"\1 $(nproc) ", line) for line in lines.split("\n"))
