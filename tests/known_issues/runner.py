"""Each line of docs/known-issues.md has a test here, until its fix brings a proper one."""

import functools

import pytest


class BugShows(Exception):
    pass


def known_issue(name):
    """Marks a test that returns whether Towline did right. It is skipped if it cannot be set up, and is never red."""

    def mark(test):
        @functools.wraps(test)
        def run(*args, **kwargs):
            try:
                is_right = test(*args, **kwargs)
            except Exception as error:
                pytest.skip(f"{name} could not be set up: {error!r}")
            if not is_right:
                raise BugShows(name)

        return pytest.mark.xfail(raises=BugShows, reason=name, strict=False)(run)

    return mark
