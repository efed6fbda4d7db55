"""Takes the copy of a batch script that runs in the place of its file, as a queue does at the submission."""

import functools
import os
from collections.abc import Sequence
from pathlib import Path

from towline.batch.shells import command_for_copy
from towline.programs.batch_script import ScriptStart, find_script
from towline.protocol.jobs import Program
from towline.protocol.queue_job import ScriptCopy
from towline.store.tree_in import Filled


class ScriptCopies:
    """A whole submission uses one instance, so that each text is stored once, and members still share their bundles."""

    def __init__(self) -> None:
        self._numbers: dict[bytes, int] = {}
        self._read = functools.cache(Path.read_bytes)
        self.texts: dict[str, bytes] = {}  # by `ScriptCopy.file`

    def take(
        self, argv: Sequence[str], program: Program, start: ScriptStart, directory: Path, filled: Filled
    ) -> ScriptCopy | None:
        """`argv` is the script's name and its arguments, and `program` is what they have been resolved to."""
        if not (path := find_script(argv[0], directory)):
            return None
        by_path = {os.path.realpath(directory / os.fsdecode(name)): text for name, (_, text) in filled.items()}
        text = by_path.get(os.path.realpath(path)) or self._read(path)
        number = self._numbers.setdefault(text, len(self._numbers))
        command = command_for_copy(start.interpreter, os.fsdecode(text), start.modules.home, os.path.abspath(path))
        copy = ScriptCopy(number=number, command=command, replaced_words=len(program.argv) - len(argv) + 1)
        self.texts[copy.file] = text
        return copy
