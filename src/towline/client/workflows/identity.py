"""Tells the directory that a job was submitted from apart from a later one of the same name.

An inode's number alone would not do, since ext4 gives it again after `rm -r`, and a device's changes with each mount.
"""

import contextlib
import enum
import os
from collections.abc import Sequence

from towline.client.fetching.transfer import opened
from towline.host.change_times import birth_ns, is_on_overlay
from towline.store.tree import parents_of

Identity = tuple[int, int]  # the inode's number, and its time of birth or 0


class Presence(enum.Enum):
    THERE = enum.auto()
    AWAY = enum.auto()  # as when its file system is not mounted
    GONE = enum.auto()  # it has been removed, moved or replaced


def _identity_of(path: bytes) -> Identity | None:
    try:
        return os.stat(path).st_ino, birth_ns(path) or 0
    except (FileNotFoundError, NotADirectoryError):
        return None


def _is_same(then: Identity, now: Identity | None) -> bool:
    """A host may be told no time of birth, where another is."""
    return now is not None and then[0] == now[0] and (then[1] == now[1] or 0 in (then[1], now[1]))


def identities_of(directory: str) -> list[Identity]:
    """Of the directory, and of those above it on the same file system."""
    real = os.path.realpath(os.fsencode(directory))
    with contextlib.suppress(OSError), opened(real, os.O_RDONLY) as fd:
        if is_on_overlay(fd):  # a directory of a container's image is born again when it first changes, so let it
            os.fchown(fd, -1, -1)
    device, identities = os.stat(real).st_dev, []
    for path in (real, *parents_of(real)):
        if os.stat(path).st_dev != device or not (identity := _identity_of(path)):
            break
        identities.append(identity)
    return identities


def presence_of(directory: str, identities: Sequence[Identity]) -> Presence:
    """A job of an earlier release has no `identities`."""
    real = os.path.realpath(os.fsencode(directory))
    try:
        are_same = list(map(_is_same, identities, map(_identity_of, (real, *parents_of(real)))))
    except OSError:
        return Presence.AWAY
    if are_same[0] if are_same else os.path.isdir(real):
        return Presence.THERE
    return Presence.GONE if any(are_same) else Presence.AWAY
