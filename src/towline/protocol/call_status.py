"""What users are told of the call of `sbatch` or `qsub` with which one job has submitted another."""

from towline.protocol.base import JobId, Record
from towline.protocol.queue_job import ChainPlace, Ending


class CallStatus(Record):
    # As in `QueueJob`. None if it equals that of the job before, so that an array does not repeat it for each member.
    follows: dict[JobId, Ending] | None
    command: str
    output: str  # these two are whole paths, or empty if only the job's variables could tell
    error: str
    place: ChainPlace
    submitter: JobId = ""  # a rerun or a branch repeats a checkpoint's calls, so the alias may name another job
