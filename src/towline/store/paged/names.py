"""The top directories of a job, the ids of its files, and how a path there relates to one in a tree."""

import contextlib
import glob
import os
from collections.abc import Callable, Collection, Iterable

from towline.protocol.base import Refusal
from towline.store.tree import parents_of
from towline.store.tree_patterns import Patterns

ROOT = 15  # holds the TOPS; ROOT_ID in native/files/file_table.h
WORK, SCRATCH, UNLINKED = 1, 2, 3  # a job may remove SCRATCH, and give its name to another file
SUBMITTER = 4  # what the input directory's links lead to, by its path on the submitter's machine
TOPS = {WORK: b"work", SUBMITTER: b"submitter", SCRATCH: b"scratch", UNLINKED: b"unlinked"}
WORK_TOP, SUBMITTER_TOP, SCRATCH_TOP, UNLINKED_TOP = (name + b"/" for name in TOPS.values())
OUTPUT_TOPS = (WORK_TOP, SUBMITTER_TOP)
SHOWN_ROOT = b"/dev/fd/800"  # how the job's processes reach ROOT; ROOT_PATH in native/files/call.h

FIRST_INPUT_ID = 16  # the inputs are numbered from here, in the order of their tree
MOST_INPUTS = 1 << 24  # a file that the job makes has a random id of 63 bits
DATASET_IDS = range(1 << 25, 1 << 26)
ABOVE_DATASET_IDS = DATASET_IDS[
    -(1 << 20) :
]  # of folders made to hold one. They become the job's own if it changes them


def is_of_dataset(file_id: int, changed_ns: int) -> bool:
    """Or on the way to one. A file that the job made may have drawn such an id, but it has a time of change."""
    return not changed_ns and file_id in DATASET_IDS


def is_input(file_id: int) -> bool:
    return file_id < MOST_INPUTS


def input_index(file_id: int) -> int:
    """Of an input's entry in its tree."""
    return file_id - FIRST_INPUT_ID


def path_in_job(path_in_tree: bytes) -> bytes:
    return (TOPS[SUBMITTER] if path_in_tree.startswith(b"/") else WORK_TOP) + path_in_tree


def path_in_tree(path_in_job: bytes) -> bytes:
    return path_in_job.removeprefix(WORK_TOP if path_in_job.startswith(WORK_TOP) else TOPS[SUBMITTER])


def paths_in_tree(paths_in_job: Iterable[bytes]) -> list[bytes]:
    """Leaves out those that no tree holds, such as scratch files."""
    return [path_in_tree(path) for path in paths_in_job if path.startswith(OUTPUT_TOPS)]


def covered_by(paths: Collection[bytes]) -> Callable[[bytes], bool]:
    """Tells whether a path is or lies in one of these. A shell passes on a pattern that matches nothing, as it is."""
    patterns = []
    for path in filter(glob.has_magic, paths):
        with contextlib.suppress(Refusal):  # just a name, then
            patterns.append(Patterns([os.fsdecode(path)]))
    return lambda path: (
        any(each in paths for each in (path, *parents_of(path))) or any(pattern.choose(path) for pattern in patterns)
    )
