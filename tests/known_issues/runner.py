"""Each known issue has a test here, until its fix brings a proper one."""

import functools
from pathlib import Path

import pytest

CASES = Path(__file__).with_name("cases")


def case_names():
    return sorted(folder.name for folder in CASES.iterdir() if not folder.name.startswith("_"))


class BugShows(Exception):
    pass


def known_issue(name, *, is_race=False):
    """Marks a test that returns whether Towline did right.

    It fails on any error. It also fails once Towline does right, unless the bug is a race and so may not show.
    """

    def mark(test):
        @functools.wraps(test)
        def run(*args, **kwargs):
            if not test(*args, **kwargs):
                raise BugShows(name)

        return pytest.mark.xfail(raises=BugShows, reason=name, strict=not is_race)(run)

    return mark
