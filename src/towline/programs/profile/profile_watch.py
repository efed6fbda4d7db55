"""Runs the profile once under `native/profile/watch.c`, to see what its programs read."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from towline.host.native import NATIVE_DIR
from towline.programs.profile.login import after_login
from towline.protocol.base import Refusal


class Use(NamedTuple):
    """A program has had a file open, or has looked a variable up."""

    command: tuple[str, ...]  # its first three words
    file: str
    variable: str


def uses_in_login(shell: str, env: Mapping[str, str]) -> Iterator[Use]:
    """Without those of the login shell itself."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        (log := Path(folder, "log")).touch()
        preload = f"{NATIVE_DIR}/libtowline-profile.so {env.get('LD_PRELOAD', '')}"
        with contextlib.suppress(Refusal):
            after_login(shell, {**env, "LD_PRELOAD": preload, "TOWLINE_PROFILE_WATCH": folder})
        strings = iter(os.fsdecode(log.read_bytes()).split("\0"))
    for *command, file, variable in set(zip(*[strings] * 5, strict=False)):
        if command[:2] != [shell, "-l"]:
            yield Use(tuple(command), file, variable)
