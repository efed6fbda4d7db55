"""Lets processes that shared pages since a fork share them again after a move.

A cut names a template for each such process: its parent or an elder sibling, whichever has the most equal pages. A
restore forks the process from that one, keeps the mappings that they have in common, and writes the pages that differ.
"""

import mmap
from collections.abc import Mapping as Lookup
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from towline.pilot.image.address_space import MADV_WIPEONFORK, MAP_GROWSDOWN
from towline.pilot.image.codec import Table
from towline.pilot.image.pagemap import Stretch
from towline.pilot.image.records import Mapping, ProcessImage, ProcessState

_LEAST_SHARED_PAGES, _LEAST_PAGES_A_STRETCH = 512, 16
_SAMPLES, _MOST_SIBLINGS = 1024, 8
_CLEARLY_MORE = 1.05  # or each would follow the last, and they would be filled one by one
_START_OF_STACK = 6  # in `ProcessState.layout`; it differs after an exec


def choose_templates(processes: Sequence[ProcessImage], pages: Lookup[int, Table]) -> None:
    """`pages` has the table of each live process."""
    forks: dict[int, list[ProcessImage]] = {}
    for process in processes:
        if process.state and len(pages[process.pid]) >= _LEAST_SHARED_PAGES:
            forks.setdefault(process.state.layout[_START_OF_STACK], []).append(process)
    for family in (family for family in forks.values() if len(family) > 1):
        addresses = {process.pid: np.ascontiguousarray(pages[process.pid]["address"]) for process in family}
        for index, process in enumerate(family):
            step = -(-len(pages[process.pid]) // _SAMPLES)
            sample = pages[process.pid][::step]
            sample, most_pages = sample[sample["chunk"] >= 0], float(_LEAST_SHARED_PAGES)
            for other in _candidates(process, family[:index]):
                theirs = pages[other].take(np.searchsorted(addresses[other], sample["address"]), mode="clip")
                equal = (theirs["address"] == sample["address"]) & are_equal(theirs["print"], sample["print"])
                if process.state and (shared_pages := int(equal.sum()) * step) >= most_pages:
                    process.state.template, most_pages = other, shared_pages * _CLEARLY_MORE


def _candidates(process: ProcessImage, earlier: Sequence[ProcessImage]) -> list[int]:
    """The fork must land in the process's session, unless it is to lead its own."""
    leads = process.session == process.pid
    parents = [
        each.pid for each in earlier if each.pid == process.parent and (leads or each.session == process.session)
    ]
    siblings = [each for each in earlier if (each.parent, each.session) == (process.parent, process.session)]
    elders = [each.pid for each in siblings if each.session != each.pid and not leads]
    return parents + list(dict.fromkeys(elders[:1] + elders[-_MOST_SIBLINGS:]))


def are_equal(prints: npt.NDArray[np.generic], others: npt.NDArray[np.generic]) -> npt.NDArray[np.bool_]:
    words, other_words = (np.ascontiguousarray(each).view(np.uint64) for each in (prints, others))
    return np.asarray(
        (words == other_words).reshape(len(prints), prints.nbytes // 8 // max(1, len(prints))).all(axis=1)
    )


def stretches_in_common(state: ProcessState, template: ProcessState, filled: npt.NDArray[np.int64]) -> list[Stretch]:
    """Where a fork of the template has the mapping that the process needs. `filled` are the template's pages."""
    theirs, at, stretches = [each for each in template.mappings if _is_inherited(each)], 0, []
    for mapping in filter(_is_inherited, state.mappings):
        while at < len(theirs) and _end(theirs[at]) <= mapping.start:
            at += 1
        for other in (theirs[index] for index in range(at, len(theirs))):
            if other.start >= _end(mapping):
                break
            stretch = max(mapping.start, other.start), min(_end(mapping), _end(other))
            if _kind(mapping) == _kind(other) and np.ptp(np.searchsorted(filled, stretch)) >= _LEAST_PAGES_A_STRETCH:
                stretches.append(stretch)
    return stretches


def _is_inherited(mapping: Mapping) -> bool:
    is_lost_in_fork = {mmap.MADV_DONTFORK, MADV_WIPEONFORK}.intersection(mapping.advice)
    return mapping.filled and not mapping.flags & (mmap.MAP_SHARED | MAP_GROWSDOWN) and not is_lost_in_fork


def _end(mapping: Mapping) -> int:
    return mapping.start + mapping.size_bytes


def _kind(mapping: Mapping) -> object:
    return mapping.flags, mapping.source, mapping.source and mapping.start - mapping.offset
