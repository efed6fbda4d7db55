"""Keeps this node's paths from a traced program: in its arguments and variables, and in what its calls return.

It may hand such a path to any call. `raw_paths.py` leads those that open or look, and `places_on_disk` the others.
"""

import contextlib
import errno
import os
import re
import socket
import stat
import struct
from collections.abc import Callable, Sequence

from towline.pilot.files.replica.mounts import COPY, Mounts
from towline.pilot.files.tracing.filters import NEED_NAMES, PATH_CALLS, Call
from towline.pilot.files.tracing.glibc_calls import Part, examine
from towline.pilot.files.tracing.raw_paths import RawPaths, path_given, resolve, text_at
from towline.pilot.files.tracing.unobserved import interpreter_of
from towline.pilot.process import procfs
from towline.protocol.levels import Since
from towline.store.paged.names import SHOWN_ROOT

GETCWD = 79
RETURNED_AT = {GETCWD: 0, 89: 1, 267: 2}  # by call: also readlink and readlinkat. The buffer's size follows
# For lstat, newfstatat and statx: the argument that is the buffer, and where the mode and the size are in that
STATUS_AT = {6: (1, 24, 48), 262: (2, 24, 48), 332: (4, 28, 40)}
TAKE_ADDRESSES = (42, 49)  # connect and bind
# Which arguments are paths, in the calls that neither open nor look
OTHER_PATHS: dict[int, tuple[int, ...]] = {
    **{number: (where[1],) for number, where in NEED_NAMES.items() if where},
    **dict.fromkeys((Call.TRUNCATE, Call.CREAT, Call.MKDIR, Call.MKNOD, Call.RMDIR, Call.UNLINK), (0,)),
    **dict.fromkeys((Call.SYMLINK, Call.MKDIRAT, Call.MKNODAT, Call.UNLINKAT, 322), (1,)),  # also execveat
    **dict.fromkeys((Call.RENAME, Call.LINK), (0, 1)),
    **dict.fromkeys((Call.RENAMEAT, Call.RENAMEAT2, Call.LINKAT), (1, 3)),
    Call.SYMLINKAT: (2,),
}
# The shim shows these as directories, or resolving a path in $TMPDIR would end at this node's own.
HIDDEN_LINKS = (b"/dev/fd", SHOWN_ROOT, b"/proc/thread-self", b"/proc/thread-self/fd/800")

_WORDS_FROM, _WORDS_TO = 48, 51  # arg_start and env_end in /proc/ID/stat
# As `with_real_path` in native/files/static_programs.c leaves a word. The loader and Towline need their paths so.
_REPLACED = re.compile(rb"(?s)((?!LD_|TOWLINE_)[^=]*=|)%b/%b(/.*)" % (SHOWN_ROOT, COPY))
_UNIX, _SOCKET_PATH_BYTES = struct.pack("H", socket.AF_UNIX), 108


def restore_words(thread: int, level: int) -> None:
    """A program that has just started was given real paths, in case that it could not be traced.

    In a job of an earlier release, one that is linked dynamically keeps them, since a restore leaves it untraced.
    """
    if _is_loader(program := b"/proc/%d/exe" % thread) or (
        level < Since.TRACED_STAY_UNSAVED and interpreter_of(program)
    ):
        return
    with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
        status = procfs.stat(thread)
        start = status.field(_WORDS_FROM)
        words = os.pread(memory.fileno(), status.field(_WORDS_TO) - start, start).split(b"\0")
        shown = (b"".join(found.groups()) if (found := _REPLACED.fullmatch(word)) else word for word in words)
        padded = (new.ljust(len(old), b"\0") for old, new in zip(words, shown, strict=True))
        os.pwrite(memory.fileno(), b"\0".join(padded), start)


def show_returned(
    thread: int, number: int, arguments: Sequence[int], result: int, show: Callable[[bytes], bytes]
) -> int:
    """After a call of RETURNED_AT. The text is read afresh, since the buffer may hold only the submitter's path."""
    address, room_bytes, *_ = arguments[RETURNED_AT[number] :]
    if result <= 0 and (number, result) != (GETCWD, -errno.ERANGE):
        return result
    with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
        link = b"/proc/self/cwd" if number == GETCWD else path_given(thread, PATH_CALLS[number], arguments)
        real = os.readlink(link := resolve(thread, link, False))
        if (shown := _program_behind_loader(link, real) or show(real)) == real:
            return result
        if number == GETCWD and len(shown) >= room_bytes:
            return -errno.ERANGE
        shown = shown[:room_bytes] + b"\0" * (number == GETCWD)
        # A program may count on the zeros that it had put behind the text.
        os.pwrite(memory.fileno(), shown.ljust(result, b"\0"), address)
        return len(shown)
    return result


def show_link_size(thread: int, number: int, arguments: Sequence[int], show: Callable[[bytes], bytes]) -> None:
    """After a call of STATUS_AT. A link's size is the length of its text as that is shown."""
    index, mode_at, size_at = STATUS_AT[number]
    with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
        if stat.S_ISLNK(int.from_bytes(os.pread(memory.fileno(), 2, arguments[index] + mode_at), "little")):
            link = resolve(thread, path_given(thread, PATH_CALLS[number], arguments), False)
            if (shown := show(real := os.readlink(link))) != real and not link.startswith(b"/proc/"):
                os.pwrite(memory.fileno(), len(shown).to_bytes(8, "little"), arguments[index] + size_at)


def _program_behind_loader(link: bytes, real: bytes) -> bytes | None:
    """The kernel takes a brought loader for the executable. See `set_up_identity` in native/image/identity.c."""
    if not (process := re.fullmatch(rb"/proc/(\d+)/exe", link)) or not _is_loader(real):
        return None
    found = re.search(rb"(?:^|\0)TOWLINE_PROGRAM=([^\0]*)", procfs.read(int(process[1]), "environ"))
    return found[1] if found else None


def _is_loader(path: bytes) -> bool:
    return examine(os.path.realpath(path))[0] is Part.LOADER


def places_on_disk(thread: int, indexes: Sequence[int], arguments: Sequence[int], paths: RawPaths) -> dict[int, bytes]:
    """By argument, where the absolute paths lie that are in a mount or a brought folder, or on the way to one."""
    places = {}
    for index in indexes:
        with contextlib.suppress(OSError):  # the call is about to fail by itself
            if (path := text_at(thread, arguments[index])).startswith(b"/") and (real := paths.real_name(path)):
                places[index] = real
    return places


def may_load_from_mount(thread: int, mounts: Mounts) -> bool:
    """Whether one of the loader's variables has a submitter's path, which the loader could not follow."""
    with contextlib.suppress(OSError):
        lists = re.findall(rb"(?:^|\0)LD_\w+=([^\0]*)", procfs.read(thread, "environ"))
        paths = (path for each in lists for path in re.split(rb"[: ]", each) if path.startswith(b"/"))
        return any(mounts.real_path(path) for path in paths if not path.startswith(SHOWN_ROOT))
    return False


def address_on_disk(thread: int, arguments: Sequence[int], mounts: Mounts) -> bytes | None:
    """For a call of TAKE_ADDRESSES that names a socket in a mount."""
    with contextlib.suppress(OSError):
        address = text_at(thread, arguments[1] + len(_UNIX))[: arguments[2] - len(_UNIX)]
        is_path = text_at(thread, arguments[1]) + b"\0" == _UNIX and address.startswith(b"/")
        if is_path and (real := mounts.real_name(address)) and len(path := mounts.stable(real)) < _SOCKET_PATH_BYTES:
            return _UNIX + path
    return None
