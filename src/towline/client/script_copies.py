"""Takes the copy of a batch script that runs in the place of its file, as a queue does at the submission."""

import functools
import os
from collections.abc import Collection, Sequence
from pathlib import Path

from towline.batch.script_uses import shared_id_in
from towline.host.elf import is_elf
from towline.programs.batch_script import ScriptStart, find_script
from towline.protocol.jobs import Program
from towline.protocol.queue_job import ScriptCopy, SharedId
from towline.store.tree_in import Filled


class ScriptCopies:
    """A whole submission uses one instance, so that each text is stored once, and members still share their bundles."""

    def __init__(self) -> None:
        self._numbers: dict[bytes, int] = {}
        self._read = functools.cache(Path.read_bytes)
        self._is_binary, self._shared_id_in = functools.cache(is_elf), functools.lru_cache(1)(shared_id_in)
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
        words = len(program.argv) - len(argv) + 1
        copy = ScriptCopy(number=number, replaced_words=words, interpreter=start.interpreter)
        self.texts[copy.file] = text
        return copy

    def shared_id(self, copy: ScriptCopy, code: Collection[Path]) -> SharedId | None:
        """As in `QueueJob`. `code` is what the script is seen to run."""
        others = (self._read(path) for path in sorted(code) if not self._is_binary(path))
        texts = (text for text in (self.texts[copy.file], *others) if b"SLURM_" in text)
        return self._shared_id_in(tuple(map(os.fsdecode, texts)))
