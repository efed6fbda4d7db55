"""How a daemon's `path` says whose it is: it has a folder, the mark, with one file that has the daemon's name.

A lock cannot keep a second daemon out, since many shared file systems keep locks for each host apart. The mark names
no host and no inode, so a backup or a move keeps it. Damage to the content of files does not change it.
"""

import contextlib
import errno
import os
import secrets
import shutil
from pathlib import Path

from towline.host.disk import replace_file, sync_directory
from towline.protocol.base import Refusal

_CANNOT_WRITE = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS)


def claim_folder(mark: Path, name: str, note: str = "", address: str = "") -> str | None:
    """The first daemon to start on a folder becomes its owner, and leaves its note. Raises Refusal for any other.

    Returns the owner's note, or None if there is no mark and none can be made. A full disk must still serve.
    The daemon at the owner's last `address` is the owner, even if its place in a list has given it another name.
    """
    if not _owners(mark):
        try:
            _make(mark, name, note)
        except OSError as error:
            if error.errno not in (*_CANNOT_WRITE, errno.ENOTEMPTY, errno.EEXIST):
                raise
    if not (owners := _owners(mark)):
        return None
    last_address = mark.with_name(f"{mark.name}-address")
    is_known = last_address.exists() and last_address.read_bytes() == address.encode()
    if address and is_known and len(owners) == 1 and owners != [name]:
        (mark / owners.pop()).rename(mark / name)
        sync_directory(mark)
    if other := next((each for each in owners if each != name), None):
        raise Refusal(
            f"{name} has the `path` {mark.parent}, which belongs to {other}. Give each its own. If it is the same"
            f" daemon, with a new name and a new address, make sure that {other} has stopped, and run"
            f" `mv {other} {name}` in {mark}"
        )
    if address and not is_known:
        with contextlib.suppress(OSError):
            last_address.unlink(missing_ok=True)
            replace_file(last_address, address.encode())
    return (mark / name).read_text(errors="replace")


def _owners(mark: Path) -> list[str]:
    return sorted(os.listdir(mark)) if mark.exists() else []


def _make(mark: Path, name: str, note: str) -> None:
    """A folder can replace only an empty one, so one of two daemons that try at once fails."""
    draft = mark.with_name(f".{mark.name}.{secrets.token_hex(4)}")
    try:
        draft.mkdir(mode=0o700)
        replace_file(draft / name, note.encode())
        draft.rename(mark)
    finally:
        shutil.rmtree(draft, ignore_errors=True)
    sync_directory(mark.parent)
