"""Fills a member's values into input files, such as namelists. The files themselves stay as they are."""

import functools
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.batch.directives import directives_in
from towline.client.placeholders import Values, columns_named_in, fill
from towline.protocol.base import Refusal
from towline.shell.shell_text import read_script
from towline.store.tree_in import Filled

MAX_TEMPLATE_BYTES = 4 << 20


class Templates:
    """A whole submission uses one instance, so that a template that members share is read once."""

    def __init__(self, entries: Sequence[str]) -> None:
        self._entries = entries
        self._read = functools.lru_cache(len(entries))(_read)
        self._columns_in = functools.cache(columns_in)

    def fill(self, directory: Path, values: Values, used: set[str]) -> Filled:
        """Adds the columns that were filled in to `used`."""
        filled = {}
        for source, name in self._pairs(values):
            if name.startswith("/") or name.split("/")[0] in ("..", "."):
                raise Refusal(f"say where in the working directory the template {source} goes, as in {source}:data")
            if (directory / name).is_dir() or not (directory / name).parent.is_dir():
                raise Refusal(f"the template {source} cannot become {name}: name a file in a folder that exists")
            result = self.text_for(directory / source, values, source, used)
            if result == self._read(directory / source).encode(errors="surrogateescape"):
                raise Refusal(f"the template {source} has nothing to fill in. Write {{member}} or {{COLUMN}} in it")
            filled[os.fsencode(name)] = directory / source, result
        return filled

    def text_for(self, source: Path, values: Values, shown: str = "", used: set[str] | None = None) -> bytes:
        text, columns = self._read(source), set[str]()
        try:
            if (result := fill(text, values, may_be_code=True, used=columns)) != text and not columns:
                raise Refusal("there is nothing to fill in, since double braces stand for braces. Write single ones")
        except Refusal as refusal:
            raise Refusal(f"in the template {shown or source}: {refusal}") from None
        if used is not None:
            used |= columns
        return result.encode(errors="surrogateescape")

    def made_from(self, path: Path, directory: Path, values: Values) -> Path | None:
        """The job's file that is filled from this one, if it is a template."""
        real = os.path.realpath(path)
        names = (name for source, name in self._pairs(values) if os.path.realpath(directory / source) == real)
        return next((directory / name for name in names), None)

    def refuse_unfilled(self, piped: Path, values: Values) -> None:
        """A copy of standard input is never filled, and may well have come from a template."""
        if self._entries and (named := sorted(self._columns_in(piped).intersection(values))):
            raise Refusal(
                f"the piped standard input has the placeholder {{{named[0]}}}, and only a file can be filled. Name the"
                " template with --stdin FILE or `< FILE`"
            )

    def _pairs(self, values: Values) -> Iterator[tuple[str, str]]:
        for entry in self._entries:
            source, _, name = fill(entry, values).partition(":")
            yield source, os.path.normpath(name or source)


def filled_script(script: Path, directory: Path, filled: Filled) -> str | None:
    """Its text, if a template takes its place. The job has the file's directives, so they must be the same."""
    by_path = {os.path.realpath(directory / os.fsdecode(name)): each for name, each in filled.items()}
    if not (found := by_path.get(os.path.realpath(script))):
        return None
    template, text = found[0], os.fsdecode(found[1])
    old, unfilled, new = (
        [each for each in directives_in(version) if not each.why_unread]
        for version in (read_script(script), read_script(template), text)
    )
    for before, after in zip(unfilled, new, strict=False):
        if before != after and before.mark != "TOWLINE":
            remedy = "In a file's name, write the queue's own sign for the member, such as %a"
            raise before.refusal(f"the template {template}", f"{before.text}, and members share directives. {remedy}")
    if list(map(str, old)) != list(map(str, unfilled)):
        raise Refusal(
            f"the template {template} has other directives than {script}, which it replaces. Copy it over that file"
        )
    return text


def columns_in(path: Path) -> set[str]:
    with path.open("rb") as file:
        return columns_named_in(os.fsdecode(file.read(MAX_TEMPLATE_BYTES)).replace("TOWLINE_PARAMETER_", ""))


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
