"""What ran where and when. The coordinator and the simulator both produce it, and the web page draws it.

Times are seconds since `Timeline.origin`. An end of None means that it still goes on.
"""

from towline.protocol.base import JobId, PilotId, Record
from towline.protocol.causes import PilotEnd
from towline.protocol.ensembles import Ensemble
from towline.protocol.progress import LastOutput, TimeSpent

TIMELINE_VERSION = 1


class PilotSpan(Record, kw_only=True):
    """A pilot that started. Requests that never did are left out."""

    id: PilotId
    site: str
    nodes: int
    slots: int  # over all its nodes
    start_s: float
    end_s: float | None = None
    deadline_s: float | None = None
    warned_s: float | None = None
    end: PilotEnd | None = None


class RunSpan(Record, kw_only=True):
    """One incarnation."""

    job: JobId
    epoch: int
    pilots: dict[PilotId, int]  # ranks on each
    start_s: float
    end_s: float | None = None
    end: str = ""  # why it ended, for a person
    checkpoints_s: list[float] = []  # when each of its checkpoints came to count


class JobSpan(Record, kw_only=True):
    id: JobId
    name: str
    user: str
    ranks: int
    state: str
    submitted_s: float
    ended_s: float | None = None
    member: int | None = None
    reason: str | None = None  # in one line
    slowdown: float | None = None  # while it spans sites
    spent: TimeSpent | None = None  # these three are as in `JobStatus`. A simulation has none of them
    last_output: LastOutput | None = None
    moves: int | None = None
    alias: str = ""  # the id that its submitting script was given
    leg: int = 0  # its place in a chain, from 1
    first_leg: JobId = ""  # of that chain
    first_name: str = ""  # that job's, if it is another
    is_present: bool = True  # or else another job stands for its chain


class Outage(Record, kw_only=True):
    """A time in which a site was out of reach."""

    site: str
    start_s: float
    end_s: float | None = None


class LinkTraffic(Record, kw_only=True):
    """One direction of a link."""

    source: str
    target: str
    capacity_bytes_s: float | None = None
    samples: list[tuple[float, float]] = []  # (the end of an interval, mean bytes a second in it)


class Timeline(Record, kw_only=True):
    version: int = TIMELINE_VERSION
    title: str
    origin: float | None = None  # a Unix time; None in a simulation
    now_s: float
    sites: dict[str, int]  # the most slots that each can grant
    pilots: list[PilotSpan] = []
    jobs: list[JobSpan] = []
    runs: list[RunSpan] = []
    links: list[LinkTraffic] = []
    outages: list[Outage] = []
    ensembles: list[Ensemble] = []
