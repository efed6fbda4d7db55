"""Uses of files that fail the job. The texts are for its owner."""

from pathlib import Path


def disk_is_full(root: Path) -> str:
    return (
        f"the disk of {root} is full (No space left on device). Each node needs room for what its ranks write or"
        " read: set the site's node_path, or with no deployment TMPDIR, to a larger disk"
    )


def readable(path: bytes) -> str:
    if path == b"work":
        return "the working directory"
    name = path.removeprefix(b"submitter") if path.startswith(b"submitter/") else path.removeprefix(b"work/")
    return name.decode(errors="backslashreplace")


class CannotFollow(Exception):
    """Running the job again would end in the same way."""


class Unseen(CannotFollow):
    def __init__(self, path: bytes, deed: str) -> None:
        super().__init__(
            f"{readable(path)} was {deed} without going through the C library, so Towline could not follow it."
            " The usual causes are a statically linked or Go program, a cleared LD_PRELOAD, and raw system calls."
        )


class LostWrite(CannotFollow):
    """The node's fault, so the job restarts."""

    def __init__(self, path: bytes, error: OSError) -> None:
        super().__init__(f"the node's disk has lost a write to {readable(path)}: {error.strerror}")


class Purged(CannotFollow):
    """The node's fault, so the job restarts."""

    def __init__(self, path: bytes) -> None:
        super().__init__(
            f"{readable(path)} was removed from the node's disk, and not by the job. If a purge took it, set the site's"
            " node_path to a disk that is not purged by modification time"
        )


class NoLongerInPlace(CannotFollow):
    def __init__(self, path: bytes, why: str) -> None:
        super().__init__(f"{readable(path)} cannot be read: {why}")


class ChangedDataset(CannotFollow):
    def __init__(self, path: bytes) -> None:
        super().__init__(
            f"the program changed {readable(path)} or made a hard link to it, but it is part of a dataset, which jobs"
            " may only read. Give the program a copy, or a symbolic link."
        )


class MadeWritable(CannotFollow):
    def __init__(self, path: bytes) -> None:
        super().__init__(
            f"{readable(path)} was changed, or was about to be, through a MAP_SHARED mapping that the program made"
            " writable with mprotect, which Towline cannot follow. Use read and write."
        )


class Unmapped(CannotFollow):
    def __init__(self, shown: bytes) -> None:
        super().__init__(
            f"a process used {readable(shown)} without going through the C library, so Towline could not lead it to"
            " the job's copy. The usual causes are raw system calls, and a statically linked or Go program that starts"
            " another, or runs on a node that forbids ptrace. Link to the file from the input directory and give that"
            " program a relative path, or use a dynamically linked program."
        )


class Unaimed(CannotFollow):
    def __init__(self, known_id: int) -> None:
        super().__init__(
            f"a system call named the process {known_id} without going through the C library. That id is the job's and"
            " not the kernel's, and Towline could not change it, since the node forbids ptrace or a debugger is"
            " attached. Use the C library's function, or a dynamically linked program."
        )
