"""What the coordinator, the stores and a job's nodes tell each other about `--deliver`. docs/delivery.md has the rules.

1. Once a checkpoint or an output counts, the coordinator has a server of each destination's site deliver it.
2. It commits that, and names the checkpoint in the job's next `TakeCut`.
3. The lead asks those servers what they have delivered. That cut names such files by their places, and not by chunks.
4. The chunks are collected like any others, once no kept checkpoint names them.
"""

import os
from collections.abc import Iterable
from typing import Literal

from blake3 import blake3

from towline.protocol.base import Digest, JobId, Message, Record
from towline.protocol.deployment import USER_FIELD, Deployment
from towline.protocol.jobs import Delivery, Stored

MAX_DELIVERIES = 64  # of one job
STATE_NAME = b".towline-delivery"  # in a destination: the folder with what deliveries must remember


class Target(Record):
    """One destination of one job."""

    owner: str  # stands for the job and its reruns, which may replace each other's files
    job: JobId
    user: str
    site: str
    directory: str
    patterns: list[str]


def owner_of(submission: str, member: int | None) -> str:
    return blake3(f"{submission}\0{member}".encode()).hexdigest(12)


def targets_of(deliveries: Iterable[Delivery], owner: str, job: JobId, user: str) -> list[Target]:
    patterns: dict[tuple[str, str], list[str]] = {}
    for each in deliveries:
        patterns.setdefault((each.site, each.directory), []).append(each.pattern)
    return [
        Target(owner=owner, job=job, user=user, site=site, directory=directory, patterns=some)
        for (site, directory), some in patterns.items()
    ]


def roots_for(deployment: Deployment, site: str, user: str) -> list[str]:
    """The directories at the site below which this user's files may go. USER_FIELD stands for anyone."""
    listed = deployment.sites[site].deliver_roots or ["/"] * deployment.is_one_machine
    return [os.path.normpath(root.replace(USER_FIELD, user)) for root in listed]


class DeliveryTerms(Record):
    """From the coordinator to the lead, with a launch and with each cut."""

    owner: str
    delivered: Digest | None = None  # the checkpoint whose delivered files may be dropped
    taken: list[str] = []  # the patterns of waiting jobs' `input_from`. What matches stays in the stores
    batch_bytes: int = 0  # so much new output calls for a cut, and with twice as much the ranks wait for it. 0: never


class DeliveredFile(Record, array_like=True):
    path: bytes  # of its entry in the job's tree
    site: str = ""  # empty: it has to stay in the stores, whatever other destinations have
    place: bytes = b""  # the copy's real path
    size_bytes: int = 0
    pieces: bytes = b""  # see `store/in_place.py`
    links: list[bytes] = []  # the symbolic ones by which it got that place. If one changes, another file may take it
    changed_ns: int = 0  # the copy's `st_ctime_ns` when its content was last checked


class Delivered(Record):
    written_files: int = 0
    written_bytes: int = 0
    problem: str | None = None  # why some files could not be delivered
    overtaken_by: int = 0  # the later rerun that has taken the directory over


class ListDelivered(Message):
    """To the server that delivers. -> list[DeliveredFile]: a page of those that `root` does not yet name by place.

    It is `unreachable` if the server no longer knows.
    """

    target: Target
    root: Digest
    taken: list[str]
    first: int = 0


class ReadInPlace(Message):
    """To any server of the piece's site. -> None, followed by the piece."""

    address: str


class Unlisted(Record):
    """A job of the same user that has delivered to the same place, under a release that deleted its ledger."""

    output: Stored
    inputs: Stored
    is_repeated: bool  # so its files may be replaced by a job that has not got them


class Round(Record):
    """What the coordinator wants at one destination."""

    target: Target
    ticket: int  # of two rounds in one term, the one with the higher number is the later
    roots: list[Stored]  # the job's output and checkpoints. The first is to be delivered, and all stay readable
    seals: int = 0  # rises whenever the job's addresses may have become known beyond `roots`
    other_destinations: list[tuple[str, str]] = []  # of the job: each one's site and directory
    inputs: Stored | None = None  # the job may replace a file that it got from there, or from another job
    given: Literal["", "listed", "all"] = ""  # which inputs came from other jobs: none, those in `Tree.given`, or all
    has_other_users: bool = False  # the deployment has
    follows_unlisted: bool = False  # its chain began under a release that deleted the ledgers of completed jobs
    unlisted: list[Unlisted] = []
    later_jobs: int = 0  # once its end has been shown: the first id of a job that may have gone on from its files
    lost_tries: list[int] = []  # later reruns that have written there, and that the coordinator no longer knows
    replaces: list[tuple[int, int]] = []  # as `JobSpec.replaces_deliveries_of`
    goes_on: bool = False  # from an earlier try's checkpoint, so what that has delivered has arrived
    is_of_output: bool = False  # the job has ended, so no checkpoint will follow
    closes: bool = False  # all has been delivered for good, so the server only clears up


class MeasureOutput(Message):
    """From the lead to a node. -> int: about how many bytes to be delivered it has written since the last cut."""


class Droppable(Record):
    indexes: list[int]
    new_bytes: int  # as for `MeasureOutput`, whose count then begins again


class FindDroppable(Message):
    """From the lead, in each cut's pause. -> Droppable: the files that are unchanged, closed and unread on the node."""

    files: list[DeliveredFile]
    unchanged_since_ns: int  # the time of the last change before the cut that they were delivered from


class DropFiles(Message):
    """From the lead, in a cut's pause. -> None"""

    attempt: int
    files: list[DeliveredFile]


class ListReadBack(Message):
    """From the lead. -> list[bytes]: as in `Snapshot.read_back`."""


NodeRequest = MeasureOutput | FindDroppable | DropFiles | ListReadBack
