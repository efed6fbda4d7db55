"""What a rule of the machine works on."""

from dataclasses import dataclass, field
from typing import NamedTuple

from towline.coordinator.state.records import IncarnationRecord, Job
from towline.protocol.jobs import JobSpec


class Line(NamedTuple):
    """For the job's story."""

    kind: str
    text: str
    figures: dict[str, float] | None = None


@dataclass(slots=True)
class Change:
    job: Job
    spec: JobSpec
    at: float  # the Unix time of the event
    lines: list[Line] = field(default_factory=list)
    is_ignored: bool = False

    @property
    def incarnation(self) -> IncarnationRecord:
        """For an event that concerns one, so the job has been placed."""
        assert self.job.incarnation
        return self.job.incarnation

    def narrate(self, kind: str, text: str, figures: dict[str, float] | None = None) -> None:
        self.lines.append(Line(kind, text, figures))

    def ignore(self) -> None:
        """For an event that is a repeat or comes too late. The rule must not have changed anything."""
        self.is_ignored = True
