"""The scheduler as its drivers see it: events in, instructions out."""

from towline.protocol.base import JobId, PilotId
from towline.protocol.deployment import LinkConfig, SiteConfig, Timing
from towline.scheduler.events import Event, JobSubmitted
from towline.scheduler.instructions import Instruction


class Scheduler:
    """`now_s` is any clock that never steps back. Pilots are named `pilot_prefix` and a number."""

    def __init__(
        self, sites: dict[str, SiteConfig], links: list[LinkConfig], timing: Timing, pilot_prefix: str = "p"
    ) -> None:
        raise NotImplementedError

    def tell(self, now_s: float, event: Event) -> None:
        """Takes note of an event. It is cheap: tell a whole batch, then call `decide`."""
        raise NotImplementedError

    def decide(self, now_s: float) -> list[Instruction]:
        """What to do now, in order. Call it after events, and at `wake_at_s`."""
        raise NotImplementedError

    @property
    def wake_at_s(self) -> float | None:
        """When `decide` should next be called if nothing happens."""
        raise NotImplementedError

    def refusal(self, job: JobSubmitted) -> str | None:
        """Why such a job could never run here, if so."""
        raise NotImplementedError

    def reason(self, job: JobId) -> str | None:
        """Why the job waits, in one line."""
        raise NotImplementedError

    def why(self, now_s: float, job: JobId) -> list[str]:
        """Sentences on what the job is doing or waiting for, and when it should start."""
        raise NotImplementedError

    def pilot_reason(self, now_s: float, pilot: PilotId) -> str:
        """Why the pilot is held."""
        raise NotImplementedError

    def progress_s(self, job: JobId) -> float:
        """The run time that the job's newest checkpoint holds."""
        raise NotImplementedError

    def used_slot_hours(self, site: str) -> float:
        raise NotImplementedError
