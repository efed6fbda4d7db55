"""Tells the user of `run` that a file made since the submission, such as a stop file, does not reach the job."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from towline.cli.common import note

_MOST_DIRECTORIES = 16


class LateInputs:
    """Only the top of each input directory is watched, and only the first such file is named."""

    def __init__(self, directories: Iterable[Path]) -> None:
        watched = list(dict.fromkeys(directories))[:_MOST_DIRECTORIES]
        self._known = {directory: (_version(directory), _names(directory)) for directory in watched}

    def look(self) -> None:
        for directory, (version, names) in self._known.items():
            if (now := _version(directory)) == version:
                continue
            self._known[directory] = now, names
            for name in sorted(_names(directory) - names):
                self._known = {}
                return note(
                    f"{directory / name} was made after the submission, so the job does not see it: it works on a copy."
                    " To stop it, press Ctrl-C, or send `run` SIGUSR1 or SIGUSR2 if the program heeds one"
                )


def _version(directory: Path) -> int:
    with contextlib.suppress(OSError):
        return directory.stat().st_mtime_ns
    return 0


def _names(directory: Path) -> set[str]:
    """Without those that editors and fetches make."""
    with contextlib.suppress(OSError):
        return {name for name in os.listdir(directory) if not name.startswith((".", "#")) and not name.endswith("~")}
    return set()
