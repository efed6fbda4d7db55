"""Uses of files that fail the job. The texts are for its owner."""


def readable(path: bytes) -> str:
    return "the working directory" if path == b"work" else path.removeprefix(b"work/").decode(errors="backslashreplace")


class CannotFollow(Exception):
    """Running the job again would end in the same way."""


class Unseen(CannotFollow):
    def __init__(self, path: bytes, deed: str) -> None:
        super().__init__(
            f"{readable(path)} was {deed} without going through the C library, so Towline could not follow it."
            " The usual causes are a statically linked or Go program, a cleared LD_PRELOAD, and raw system calls."
        )
