"""Files without a name, or in /dev/shm, that several ranks of a whole cell have mapped or open.

The cell's ranks are described in their order, and each part of such a file is stored by the first that has it. So the
same rank stores it at every cut, and only the pages that have changed. A restore makes one file for all of them.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from towline.pilot.image.pagemap import Run, Stretch
from towline.pilot.image.records import RankImage
from towline.pilot.process.procfs import Region

Identity = tuple[int, int]  # device and inode
Holder = tuple[int, int]  # a rank, and the file's number among its `unnamed`
_WHOLE_FILE = (0, 1 << 63)


@dataclass
class CellMemory:
    """What the ranks that have been described so far will store, at one cut."""

    _stored: dict[Identity, list[Stretch]] = field(default_factory=dict)  # by offset in the file

    def takes_content(self, file: Identity) -> bool:
        """Whether the caller is the first that would store a copy of the whole file."""
        is_first = _WHOLE_FILE not in (stored := self._stored.setdefault(file, []))
        stored += [_WHOLE_FILE] * is_first
        return is_first

    def take_pages(self, region: Region) -> list[Run]:
        """The parts of the view that nobody stores yet, and that the caller now must."""
        stored = self._stored.setdefault((region.device, region.inode), [])
        at, end, new = region.offset, region.offset + region.size_bytes, []
        for first, last in sorted([*stored, (end, end)]):
            if at < min(first, end):
                new.append((at, min(first, end)))
            at = max(at, last)
        stored += new
        return [(region.start + first - region.offset, last - first) for first, last in new]


def overlaps(runs: list[Run], others: list[Run]) -> Iterator[Run]:
    for start, length in runs:
        for other, other_length in others:
            if (first := max(start, other)) < (end := min(start + length, other + other_length)):
                yield first, end - first


def makers_and_sizes(images: Mapping[int, RankImage]) -> dict[Holder, tuple[Holder, int]]:
    """For each file that a cell shares: the holder whose image has its content and names, and the end of its views."""
    holders: dict[Holder, list[Holder]] = {}
    for rank, image in images.items():
        for number, first in image.shared_in_cell.items():
            holders.setdefault(first, []).append((rank, number))
    return {
        first: (
            next((each for each in sharers if images[each[0]].unnamed[each[1]] is not None), sharers[0]),
            max(end_of_views(images[rank], number) for rank, number in sharers),
        )
        for first, sharers in holders.items()
    }


def end_of_views(image: RankImage, number: int) -> int:
    mappings = (mapping for process in image.processes if process.state for mapping in process.state.mappings)
    return max((each.offset + each.size_bytes for each in mappings if each.unnamed == number), default=0)
