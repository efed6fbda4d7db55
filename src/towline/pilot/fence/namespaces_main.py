"""Makes a fence's namespaces, or enters them. It is a script, since a process with threads can do neither.

    try                  only finds out whether this node allows them. It touches none of its file systems
    make                 gets the plan through the socket that is descriptor 0, and answers with descriptors
    cover FDS            hides more in the namespaces that these descriptors stand for. Descriptor 0 holds the plan
    enter FDS COMMAND    runs the command in the namespaces that these descriptors stand for, with no capabilities

A failure is a line on stderr, and exit status 1.
"""

import ctypes
import errno
import marshal
import os
import stat
import sys

_NAMESPACES = {"user": 0x10000000, "mnt": 0x00020000, "ipc": 0x08000000}
_READ_ONLY, _REMOUNT, _BIND, _RECURSIVE, _FOLLOWS_HOST = 0x1, 0x20, 0x1000, 0x4000, 0x80000
_LOCKED_OPTIONS = {b"nosuid": 0x2, b"nodev": 0x4, b"noexec": 0x8, b"nosymfollow": 0x100}  # a remount must repeat them
_FRESH = {"/dev/pts": ("devpts", "newinstance,ptmxmode=0666,mode=0620"), "/dev/mqueue": ("mqueue", "")}
_PR_CAPBSET_DROP, _PR_SET_NO_NEW_PRIVS = 24, 38
_libc = ctypes.CDLL(None, use_errno=True)


def _check(result: int, what: str) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), what)


def _mount(source: str, target: str | bytes, flags: int, options: str = "") -> None:
    """`source` is a path with `_BIND`, and otherwise a kind of file system."""
    name, data = os.fsencode(source), options.encode() or None
    _check(_libc.mount(name, os.fsencode(target), name, ctypes.c_ulong(flags), data), os.fsdecode(target))


def _unshare() -> None:
    user, group = os.getuid(), os.getgid()
    _check(_libc.unshare(sum(_NAMESPACES.values())), "making a user namespace")
    for name, text in (("setgroups", "deny"), ("uid_map", f"{user} {user} 1"), ("gid_map", f"{group} {group} 1")):
        with open(f"/proc/self/{name}", "w") as file:
            file.write(text)
    _mount("none", "/", _RECURSIVE | _FOLLOWS_HOST)  # so that the automounter's mounts still appear


def _make_place(path: str, *, is_directory: bool) -> None:
    """In a cover, to mount something on."""
    if not os.path.lexists(path):
        _make_place(os.path.dirname(path), is_directory=True)
        os.mkdir(path, 0o111) if is_directory else os.mknod(path, stat.S_IFREG)


def _open_sources(changes: list[tuple[str, str]]) -> dict[str, int]:
    return {path: os.open(path, os.O_PATH) for path, access in changes if access in ("read", "write")}


def _make_closed_file() -> int:
    """One with no mode, to cover files with."""
    _mount("tmpfs", "/dev/shm", 0)
    os.mknod("/dev/shm/closed", stat.S_IFREG)
    return os.open("/dev/shm/closed", os.O_PATH)


def _lay_out(changes: list[tuple[str, str]], links: dict[str, str], sources: dict[str, int], closed: int) -> list[int]:
    """Returns the covers, which are still writable."""
    covers = []
    for path, access in changes:
        if path in sources:
            _make_place(path, is_directory=stat.S_ISDIR(os.fstat(sources[path]).st_mode))
            _mount(f"/proc/self/fd/{sources[path]}", path, _BIND | _RECURSIVE)
        elif access == "fresh" and os.path.isdir(path):
            kind, options = _FRESH.get(path, ("tmpfs", "mode=1777"))
            _mount(kind, path, 0, options)
        elif os.path.isdir(path):
            is_way = any(other.startswith(f"{path}/") for other in (*sources, *links))
            _mount("tmpfs", path, 0, "mode=111" if is_way or access == "hidden" else "mode=0")
            covers.append(os.open(path, os.O_PATH))
        elif os.path.exists(path):
            _mount(f"/proc/self/fd/{closed}", path, _BIND)
            _mount("none", path, _REMOUNT | _BIND | _READ_ONLY)
    for path, text in links.items():
        if not os.path.lexists(path):
            _make_place(os.path.dirname(path), is_directory=True)
            os.symlink(text, path)
    return covers


def _close_covers(covers: list[int]) -> None:
    for fd in covers:  # the whole file system, so that a write gives EROFS and is reported, whatever the modes
        _mount("none", f"/proc/self/fd/{fd}", _REMOUNT | _READ_ONLY)


def _make_read_only(changes: list[tuple[str, str]]) -> None:
    """Every mount that can be reached, but for those that the plan leaves writable."""
    with open("/proc/self/mountinfo", "rb") as table:
        mounts = {row[4]: row[5].split(b",") for row in map(bytes.split, table)}
    for escaped, options in mounts.items():
        point = os.fsdecode(escaped.decode("unicode_escape").encode("latin-1"))
        rules = [access for path, access in changes if f"{point}/".startswith(f"{path}/")]
        if b"rw" in options and not (rules and rules[-1] in ("write", "fresh")):
            try:
                _mount("none", point, _REMOUNT | _BIND | _READ_ONLY | sum(_LOCKED_OPTIONS.get(o, 0) for o in options))
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EINVAL, errno.EACCES, errno.ESTALE):  # covered, or closed
                    raise


def make() -> None:
    import socket  # here, since it would double the time of the other two uses

    channel = socket.socket(fileno=0)
    (plan,) = socket.recv_fds(channel, 1, 1)[1]
    changes, links, queues = marshal.loads(os.pread(plan, os.fstat(plan).st_size, 0))
    _unshare()
    sources, closed = _open_sources(changes), _make_closed_file()
    covers = _lay_out(changes, links, sources, closed)
    _make_place(queues, is_directory=True)
    if os.path.isdir("/proc/sys/fs/mqueue"):
        _mount("mqueue", queues, 0)
    _close_covers(covers)
    _make_read_only(changes)
    for needed in (sys.executable, os.__file__, __file__):
        os.close(os.open(needed, os.O_RDONLY))
    # A table in /proc/sysvipc shows the namespace of whoever opened it.
    tables = [f"/proc/sysvipc/{kind}" for kind in ("msg", "sem", "shm")]
    paths = ["/", *(f"/proc/self/ns/{kind}" for kind in _NAMESPACES), *filter(os.path.exists, tables)]
    fds = {path: os.open(path, os.O_RDONLY) for path in paths} | {"closed": closed}
    socket.send_fds(channel, [marshal.dumps(list(fds))], list(fds.values()))


def _join(fds: list[int]) -> None:
    for fd in fds:
        _check(_libc.setns(fd, 0), "entering a namespace")
        os.close(fd)


def cover(fds: list[int]) -> None:
    changes, links, closed = marshal.loads(os.pread(0, os.fstat(0).st_size, 0))
    _join(fds)
    _close_covers(_lay_out(changes, links, _open_sources(changes), closed))


def enter(fds: list[int], command: list[str]) -> None:
    _join(fds)
    with open("/proc/sys/kernel/cap_last_cap") as last:
        for capability in range(int(last.read()) + 1):  # or root would get them all back at the next exec
            _check(_libc.prctl(_PR_CAPBSET_DROP, ctypes.c_ulong(capability), 0, 0, 0), "dropping a capability")
    _check(_libc.prctl(_PR_SET_NO_NEW_PRIVS, ctypes.c_ulong(1), 0, 0, 0), "giving up privileges")
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # it was the proxy's log, which the job could read through /proc
    os.execv(command[0], command)


if __name__ == "__main__":
    try:
        match sys.argv[1:]:
            case ["try"]:
                _unshare()
                _mount("tmpfs", "/dev/shm", 0)
            case ["make"]:
                make()
            case ["cover", numbers]:
                cover(list(map(int, numbers.split(","))))
            case ["enter", numbers, *words]:
                enter(list(map(int, numbers.split(","))), words)
    except OSError as problem:
        sys.exit(f"{problem.filename}: {problem.strerror}")
