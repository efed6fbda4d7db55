"""Reads a piece of a plain file for a caller that knows its hash. See `store/in_place.py`.

As with a chunk, knowing the hash is the right to read. Pieces have fixed bounds, so nobody can guess a file a few bytes
at a time. The refusal is the same whether the file is missing or differs.
"""

import contextlib
from collections.abc import Iterable, Iterator

from towline.protocol.delivery import STATE_NAME
from towline.store.api import StoreError, digest_of
from towline.store.in_place import Piece
from towline.store.server import site_files
from towline.store.server.site_files import closing, shown
from towline.store.tree import parents_of

KEPT_PIECES = b"pieces"  # in a job's part of STATE_NAME: what its checkpoints need of files that have been replaced
_ABSENT = (FileNotFoundError, NotADirectoryError, PermissionError)


def _copies_of(top: int, piece: Piece, real: bytes) -> Iterator[tuple[bytes, int]]:
    yield real, piece.number
    for state in (parent + b"/" + STATE_NAME for parent in parents_of(real)):
        owners = []
        with contextlib.suppress(*_ABSENT), closing(site_files.open_directory(top, state)) as at:
            owners = site_files.names_in(at)
        yield from ((b"/".join([state, owner, KEPT_PIECES, piece.digest.encode()]), 0) for owner in owners)


def read_checked(piece: Piece, roots: Iterable[str]) -> bytes:
    """It blocks, and reads only below `roots`."""
    real = site_files.real_path(piece.path)
    try:
        with closing(site_files.open_top()) as top:
            for path, number in _copies_of(top, piece, real) if site_files.root_above(real, roots) is not None else ():
                with contextlib.suppress(*_ABSENT), closing(site_files.open_file(top, path)) as fd:
                    if digest_of(data := site_files.read_piece(fd, number)) == piece.digest:
                        return data
    except OSError as error:
        raise StoreError(f"it cannot read the file: {error.strerror}") from None
    raise StoreError(
        f"{shown(piece.path)} at {piece.site} has been changed, moved or closed to Towline since it was delivered, and"
        " the stores no longer have it. Put it back as it was",
        "moved",
    )
