"""The form of `Tree.looks`: when a job last looked in vain for each absolute path.

A model may look for a new name at every step. So beyond a bound only a path's shape is kept, in which numbers are
blanked, and beyond another only that of its folder.
"""

import os
import re
from collections.abc import Iterable, Mapping

from towline.store.tree import WAS_PUT

SHAPE = b"#"  # starts a key that stands for many paths
MOST_PATHS, MOST_SHAPES = 20_000, 10_000


def shapes_of(path: bytes) -> tuple[bytes, bytes]:
    """The keys that may stand for it: its own shape, and its folder's."""
    shape = SHAPE + re.sub(rb"[0-9]+", b"0", path.removeprefix(SHAPE))
    return shape, shape.rpartition(b"/")[0] + b"/"


def add_look(looks: dict[bytes, int], key: bytes, time_ns: int) -> None:
    if key not in looks and len(looks) >= MOST_PATHS and time_ns != WAS_PUT:
        shape, of_folder = shapes_of(key if key.startswith(SHAPE) else os.path.normpath(key))
        key = shape if shape in looks or len(looks) < MOST_PATHS + MOST_SHAPES else of_folder
    looks[key] = max(time_ns, looks.get(key, 0))


def joined_looks(parts: Iterable[Mapping[bytes, int]]) -> dict[bytes, int]:
    looks: dict[bytes, int] = {}
    for part in parts:
        for key, time_ns in part.items():
            add_look(looks, key, time_ns)
    return looks
