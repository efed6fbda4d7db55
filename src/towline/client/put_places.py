"""Tells which of a job's files a user means by a path, for `put` and `branch`."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from towline.client.session import Session
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobStatus
from towline.store.tree import HardLink, is_within, read_tree


@dataclass
class PutPlaces:
    input_path: str
    targets: Sequence[bytes] = ()  # as in `SubmitterPaths`
    hard_links: dict[bytes, list[bytes]] = field(default_factory=dict)  # all the names of an input, by each of them

    def places_of(self, files: Sequence[Path], directory: str | None) -> tuple[str, ...]:
        """A file in a folder that the job has keeps its place there. Any other goes to the top, or to `directory`."""
        top = os.path.normpath(directory or ".")
        if top.startswith("/") or top.split("/")[0] == "..":
            raise Refusal(f"{directory} is not inside the job's directory: give a relative path", "invalid")
        places: dict[str, Path] = {}
        for file in files:
            own = None if directory is not None else self._own_place(file)
            place = os.path.normpath(own or os.path.join(top, os.path.basename(os.path.abspath(file))))
            if place == ".":
                raise Refusal(f"{file} is the job's whole directory: name the files in it", "invalid")
            if places.setdefault(place, file) is not file:
                raise Refusal(f"{places[place]} and {file} would both become {place}", "invalid")
        return tuple(places)

    def _own_place(self, file: Path) -> str | None:
        path = Path(os.path.abspath(file))
        real = Path(os.path.realpath(path.parent), path.name)
        if inside := _below(path, self.input_path) or _below(real, self.input_path):
            return inside
        if not any(is_within(bytes(real), top) for top in self.targets):
            return None
        return "." if is_within(self.input_path, str(real)) else str(real)

    def real_names(self, place: bytes, source: bytes) -> list[bytes]:
        """As in `Tree`. Empty unless the source is the user's own file at that place."""
        path = os.path.join(os.fsencode(self.input_path), place)
        if not (self.input_path and _is_same_file(path, source)):
            return []
        real = os.path.realpath(path)
        names = [name for name in self.hard_links.get(real, [real]) if _is_same_file(name, source)]
        return names if len(names) > 1 or os.path.islink(path) else []


def may_have_other_places(files: Sequence[Path], input_path: str, directory: str | None) -> bool:
    """Whether only the job's inputs can tell where they go."""
    if directory is None and not all(_below(file, input_path) for file in files):
        return True
    inner = (Path(top, name) for file in files for top, _, names in os.walk(file) for name in names)
    return any(each.is_file() and each.stat().st_nlink > 1 for each in (*files, *inner))


async def read_places(session: Session, job: JobStatus) -> PutPlaces:
    places = PutPlaces(job.input_path)
    if job.inputs and job.inputs.sites:
        tree = await read_tree(session.store.reader(job.inputs.sites), job.inputs.root)
        places.targets, top = tree.paths.targets if tree.paths else (), os.fsencode(job.input_path)
        for link in (entry for entry in tree.entries if isinstance(entry, HardLink)):
            first, name = os.path.join(top, link.target), os.path.join(top, link.path)
            places.hard_links[name] = places.hard_links.setdefault(first, [first])
            places.hard_links[name].append(name)
    return places


def _is_same_file(one: bytes, other: bytes) -> bool:
    return os.path.exists(one) and os.path.samefile(one, other)


def _below(file: Path, input_path: str) -> str | None:
    """Links on the way to the input directory are followed. Those inside it are the job's own, and are not."""
    path = Path(os.path.abspath(file))
    tops = [top for top in (path, *path.parents) if input_path and os.path.realpath(top) == input_path]
    return str(path.relative_to(tops[0])) if tops else None
