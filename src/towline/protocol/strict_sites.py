"""Records of sites whose daemons run in batch jobs, or that are reached through ssh."""

from towline.protocol.base import Message, Record


class Turn(Record, kw_only=True):
    """One batch job's time as the host of a site's daemons. `host/turns.py` has the rules."""

    number: int = 0
    job: str  # its name among the daemons' jobs
    queue_id: str  # the queue's own name for it
    host: str
    life: str  # an address that takes connections until the last of its processes has ended
    addresses: dict[str, str]  # where each daemon listens, by its address in deployment.toml
    problem: str = ""
    lacks_route: bool = False  # it has to dial out, and has yet to reach any other site's gateway

    def __str__(self) -> str:
        return f"job {self.queue_id} on {self.host}"


class GetTroubles(Message):
    """To a gateway. The reply says, by site, what is wrong with its ssh connections and its own site's batch jobs."""
