"""Reads a piece of a plain file for a caller that knows its hash. See `store/in_place.py`.

As with a chunk, knowing the hash is the right to read. Pieces have fixed bounds, so nobody can guess a file a few bytes
at a time. The refusal is the same whether the file is missing or differs.
"""

import contextlib
import os
from collections.abc import Collection, Iterable, Iterator

from towline.protocol.delivery import STATE_NAME
from towline.protocol.deployment import USER_FIELD
from towline.store.api import StoreError, digest_of
from towline.store.in_place import Piece, digest_at
from towline.store.server import site_files
from towline.store.server.delivery.ledger import ALL_READERS, open_ledgers_with
from towline.store.server.site_files import closing, shown
from towline.store.tree import is_within, parents_of

KEPT_PIECES = b"pieces"  # in a job's part of STATE_NAME: what its checkpoints need of files that have been replaced
ABSENT = (FileNotFoundError, NotADirectoryError, PermissionError)


def _names_at(top: int, path: bytes) -> list[bytes]:
    with contextlib.suppress(*ABSENT), closing(site_files.open_directory(top, path)) as at:
        return site_files.names_in(at)
    return []


def _copies_of(top: int, piece: Piece, real: bytes) -> Iterator[tuple[bytes, int]]:
    yield real, piece.number
    for state in (parent + b"/" + STATE_NAME for parent in parents_of(real)):
        owners = _names_at(top, state)
        yield from ((b"/".join([state, owner, KEPT_PIECES, piece.digest.encode()]), 0) for owner in owners)


def _is_below_a_root(top: int, real: bytes, roots: Collection[str]) -> bool:
    """A user's folder may be a link to another file system. Only destinations are read behind such a link."""
    doubts, parts = list[OSError](), real.split(b"/")

    def resolved(paths: Iterable[bytes]) -> Iterator[bytes]:
        """A root that is out of reach matters only if the file lies below no other."""
        for path in paths:
            try:
                yield site_files.real_root(path)
            except OSError as error:
                doubts.append(error)

    tops = {root: os.fsencode(root.removesuffix(USER_FIELD)) for root in roots}
    if any(is_within(real, each) for each in resolved(tops.values())):
        return True
    for above in resolved(path for root, path in tops.items() if root.endswith(USER_FIELD)):
        users = sorted(_names_at(top, above), key=lambda name: name not in parts)
        for folder in resolved(above + b"/" + user for user in users):
            destinations = (parent for parent in parents_of(real) if is_within(parent, folder))
            if any(_names_at(top, each + b"/" + STATE_NAME) for each in destinations):
                return True
    if doubts:
        raise doubts[0]
    return False


def _refuse_if_hash_is_public(top: int, piece: Piece, real: bytes, mode: int) -> None:
    """A user may have made a file private, and left its hashes in a ledger that others can read."""
    readers = mode & ALL_READERS
    for parent in sorted(parents_of(real), key=len, reverse=True):
        with closing(site_files.open_directory(top, parent)) as at:
            entering = os.fstat(at).st_mode << 2 & ALL_READERS  # as read bits
            if shut_out := entering & ~readers:
                with contextlib.suppress(*ABSENT), closing(site_files.open_directory(at, STATE_NAME)) as states:
                    shut_out &= os.fstat(states).st_mode << 2
                    entries = open_ledgers_with(states, real[len(parent) + 1 :], shut_out)
                    if any(digest_at(entry.pieces, piece.number) == piece.digest for _, entry in entries):
                        raise StoreError(
                            f"{shown(piece.path)} at {piece.site} has been made private, but the list that lets"
                            f" users read it has not. Run `chmod go= {shown(parent + b'/' + STATE_NAME)}` there",
                            "moved",
                        )
        readers &= entering


def read_checked(piece: Piece, roots: Collection[str]) -> bytes:
    """It blocks, and reads only below `roots`, which may end in USER_FIELD."""
    try:
        real = site_files.real_path(piece.path)
        with closing(site_files.open_top()) as top:
            for path, number in _copies_of(top, piece, real) if _is_below_a_root(top, real, roots) else ():
                with contextlib.suppress(*ABSENT), closing(site_files.open_file(top, path)) as fd:
                    if digest_of(data := site_files.read_piece(fd, number)) == piece.digest:
                        if path == real:
                            _refuse_if_hash_is_public(top, piece, real, os.fstat(fd).st_mode)
                        return data
    except OSError as error:
        raise StoreError(f"it cannot read the file: {error.strerror}") from None
    raise StoreError(
        f"{shown(piece.path)} at {piece.site} has been changed, moved or closed to Towline since it was delivered, and"
        " the stores no longer have it. Put it back as it was",
        "moved",
    )
