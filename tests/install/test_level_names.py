"""Each test of a job's protocol level says what it guards, by a name from `Since`."""

import re
from pathlib import Path

from towline.protocol.levels import LEVEL, Since

ROOT = Path(__file__).parents[2]
FILES = [*ROOT.glob("src/**/*.py"), *ROOT.glob("native/*/**/*.[ch]")]
ENTRIES = {name: level for name, level in vars(Since).items() if name.isupper()}


def test_each_entry_is_used_and_is_of_a_release():
    used = {name for file in FILES for name in re.findall(r"\b(?:Since\.|SINCE_)(\w+)", file.read_text())}
    assert set(ENTRIES) <= used
    assert set(ENTRIES.values()) <= {1, 4, 5, 6, 7, LEVEL}


def test_no_level_is_compared_with_a_bare_number():
    bare = re.compile(r"(\.level|shim_level\(\)) *[<>=!]=? *\d")
    assert [file.name for file in FILES if bare.search(file.read_text())] == []
