"""What MPICH asks of its launcher in MPI_Comm_spawn: PMI 1's `mcmd=spawn`, a block of lines for each executable."""

import os
import re
from dataclasses import dataclass

MAX_REQUEST_BYTES = 1 << 20
_KEY = re.compile(r"nprocs|execname|totspawns|spawnssofar|argcnt|arg\d+|(preput|info)_(num|key_\d+|val_\d+)")
_SCRIPT = 'cd -- "$1" && PATH=${2:+$2:}$PATH && shift 2 && exec "$@"'


class CannotSpawn(Exception):
    """The call returns an error to the program, and the text goes to its stderr."""

    def __init__(self, text: str, *, may_pass: bool = False) -> None:
        super().__init__(text)
        self.may_pass = may_pass


@dataclass(frozen=True)
class Command:
    count: int
    argv: list[str]
    directory: str  # the info key `wdir`
    search_path: str  # the info key `path`

    @property
    def shell_argv(self) -> list[str]:
        """A shell of the job looks the names up, since only the job's processes see its files by these names."""
        return ["sh", "-c", _SCRIPT, "MPI_Comm_spawn", self.directory, self.search_path, *self.argv]


@dataclass(frozen=True)
class SpawnRequest:
    commands: list[Command]
    parent_port: str

    @property
    def count(self) -> int:
        return sum(command.count for command in self.commands)


def parse(request: bytes) -> SpawnRequest:
    if len(request) > MAX_REQUEST_BYTES:
        raise CannotSpawn(f"its commands and arguments are longer than {MAX_REQUEST_BYTES >> 20} MiB")
    try:
        *texts, rest = os.fsdecode(request).split("\nendcmd\n")
        blocks = list(map(_fields, texts))
        if rest or b"\0" in request or len(blocks) != int(blocks[0]["totspawns"]):
            raise ValueError
        return SpawnRequest(list(map(_command, blocks)), _pairs(blocks[0], "preput")["PARENT_ROOT_PORT_NAME"])
    except (LookupError, ValueError):
        raise CannotSpawn("MPICH cannot pass on a line break in a command, an argument or an info value") from None


def _fields(block: str) -> dict[str, str]:
    first, *lines = block.split("\n")
    fields = dict(line.split("=", 1) for line in lines)
    if first != "mcmd=spawn" or len(fields) != len(lines) or not all(map(_KEY.fullmatch, fields)):
        raise ValueError
    return fields


def _pairs(fields: dict[str, str], kind: str) -> dict[str, str]:
    return {fields[f"{kind}_key_{n}"]: fields[f"{kind}_val_{n}"] for n in range(int(fields[f"{kind}_num"]))}


def _command(fields: dict[str, str]) -> Command:
    if (count := int(fields["nprocs"])) < 1:
        raise CannotSpawn("each command needs at least one process")
    arguments = [fields[f"arg{n + 1}"] for n in range(int(fields["argcnt"]))]
    info = _pairs(fields, "info")
    return Command(count, [fields["execname"], *arguments], info.get("wdir", "."), info.get("path", ""))
