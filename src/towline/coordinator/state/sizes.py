"""How much the leader does at a time. Requests and leases wait for one turn of any long work, and no longer."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Sizes:
    jobs_per_turn: int = 200  # that are taken in, or looked at although nothing has happened to them
    statuses_per_turn: int = 50
    verdicts_per_turn: int = 500  # of an audit, on the data of archived jobs
    jobs_per_page: int = 32  # of the archive
    unarchived_jobs: int = 1000  # the last to have ended, about which users ask most


SIZES = Sizes()
