"""The Python side of the sizes that the C pins at build time (native/layout.h)."""

import ctypes
import pkgutil
import re
from pathlib import Path

import pytest

PINNED = [
    pin
    for path in sorted((Path(__file__).parents[2] / "native").rglob("*.[ch]"))
    for pin in re.findall(r"SIZE_IN_PYTHON\([^;]*?,\s+(\d+),\s+(towline[\w.]+)\);", path.read_text())
]


def test_the_pins_are_found():
    assert len(PINNED) >= 16


@pytest.mark.parametrize(("size_bytes", "name"), PINNED)
def test_python_gives_a_shared_layout_the_size_that_the_c_does(size_bytes, name):
    mirror = pkgutil.resolve_name(name)
    found = ctypes.sizeof(mirror) if isinstance(mirror, type) else getattr(mirror, "itemsize", None) or mirror.size
    assert found == int(size_bytes)
