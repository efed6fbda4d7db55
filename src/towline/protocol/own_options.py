"""Those of Towline's options that suit one script, and not every job that it submits. See batch/own_options.py."""

from towline.protocol.base import Record


class Options(Record, omit_defaults=True):
    """With their placeholders filled. None: not given."""

    ranks: int | None = None
    cores_per_rank: int | None = None
    memory_per_rank_bytes: int | None = None
    time_s: float | None = None
    name: str | None = None
    stdin: str | None = None
    before: str | None = None
    after: str | None = None
    success_text: str | None = None
    success_file: str | None = None
    success_step: str | None = None


class Likeness(Record):
    """What tells a script that is another leg of the same work from one for other work, such as a plot."""

    name: str  # that the queue would give it
    sizes: list[dict[str, int]]  # what the directives of each component say of nodes, tasks, cores and memory
    directives: str  # a hash of all of them. Empty if it has none
    programs: list[int] = []  # a hash of each that it is seen to run, or the lowest of those


class FirstScript(Record, omit_defaults=True):
    """How the script that the user submitted got its options."""

    likeness: Likeness
    nodes: int | None = None  # that it asked for, by a directive or an option of `sbatch`
    lines: dict[str, Options] = {}  # by the text of each #TOWLINE line
    given: Options | None = None  # the sizes, time and name that came from elsewhere, such as the command line
