"""Removes a directory of any depth. `shutil.rmtree` recurses, and so fails at about a thousand levels."""

import contextlib
import os
from pathlib import Path

_DIRECTORY = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW


def _enter(name: str | Path, at: int | None) -> int:
    """Opens a directory whatever mode a program has given it."""
    try:
        fd = os.open(name, _DIRECTORY, dir_fd=at)
    except PermissionError:
        os.chmod(name, 0o700, dir_fd=at)
        fd = os.open(name, _DIRECTORY, dir_fd=at)
    with contextlib.suppress(OSError):
        os.fchmod(fd, 0o700)
    return fd


def _remove_files(fd: int) -> list[str]:
    """Returns the directories that are left."""
    directories = []
    with contextlib.suppress(OSError), os.scandir(fd) as entries:
        for entry in list(entries):
            with contextlib.suppress(OSError):
                if entry.is_dir(follow_symlinks=False):
                    directories.append(entry.name)
                else:
                    os.unlink(entry.name, dir_fd=fd)
    return directories


def remove_tree(path: Path | str) -> None:
    """Follows no link, and leaves what cannot be removed. It holds one descriptor, however deep it is."""
    try:
        fd = _enter(Path(path), None)
    except OSError:
        return
    try:
        levels = [(os.fstat(fd), _remove_files(fd))]
        while levels[-1][1] or len(levels) > 1:
            if names := levels[-1][1]:
                try:
                    fd, left = _enter(names[-1], fd), fd
                    levels.append((os.fstat(fd), _remove_files(fd)))
                    os.close(left)
                except OSError:
                    names.pop()
                continue
            levels.pop()
            fd, left = os.open("..", _DIRECTORY, dir_fd=fd), fd
            os.close(left)
            if not os.path.samestat(os.fstat(fd), levels[-1][0]):
                return  # it was moved meanwhile, and this is somebody else's directory
            with contextlib.suppress(OSError):
                os.rmdir(levels[-1][1].pop(), dir_fd=fd)
        os.rmdir(path)
    except OSError:
        pass
    finally:
        os.close(fd)
