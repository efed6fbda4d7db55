"""What a batch script has asked of Slurm or PBS, besides what any job can ask. The package `batch` fills it in."""

from collections.abc import Iterable, Sequence
from typing import Literal

from towline.protocol.base import JobId, Record

Queue = Literal["slurm", "pbs"]
Ending = Literal["ok", "notok", "any"]  # as in the queues' afterok, afternotok and afterany
SharedId = Literal["member", "array", "unclear"]
# Where a node's size comes from. "asked": the directives give it. "whole": they leave it to the centre, as `--nodes`
# alone does, and it is the deployment's. "told": they leave it so, and the user has given it. "cores open": they give
# its tasks, but not its cores. "open": an earlier release has stored the job with no real size.
NodeSize = Literal["asked", "whole", "told", "cores open", "open"]
OPEN_SIZE_REMEDY = (
    "The directives leave the size of a node to the centre, so give the job's slots with -n and their cores with"
    " --cores-per-rank, or add --ntasks-per-node and --cpus-per-task to the directives"
)


def dependencies_of(named: Iterable[tuple[Sequence[JobId], Ending]]) -> tuple[dict[JobId, Ending], list[list[JobId]]]:
    """Takes the jobs that each word of a dependency names. Returns `follows` and `one_must_fail` for `QueueJob`."""
    follows, one_must_fail = dict[JobId, Ending](), []
    for jobs, ending in named:
        if ending == "notok" and len(jobs) > 1:
            one_must_fail.append(list(jobs))
            follows |= {job: follows.get(job, "any") for job in jobs}
        else:
            follows |= dict.fromkeys(jobs, ending)
    return follows, one_must_fail


class EarlySignal(Record):
    """Sent once, when the job's run time comes within `ahead_s` of its estimate."""

    number: int
    ahead_s: float
    to_script: bool  # or else to the ranks of the steps that are running


class Received(Record, omit_defaults=True):
    """The jobs whose changes a directory of the user's has had, by its receipts. A span is a first and a last id."""

    directory: bytes  # its real path
    whole: list[tuple[int, int]] = []  # their removals were applied too
    without_removals: list[tuple[int, int]] = []  # as after a plain `fetch`
    unknown: list[tuple[int, int]] = []  # the receipts cannot tell, since they are lost or of an earlier release
    only_as_tries: list[tuple[int, int]] = []  # of those: never fetched, but an earlier try or a parent may have been
    lost_runs: list[tuple[int, int]] = []  # of those too: fetched from a run that a restore has undone


class ScriptCopy(Record):
    """The script as it was at its submission. As under a queue, that is what runs, whatever becomes of the file."""

    number: int  # among the texts of its submission
    replaced_words: int  # the first of the program's `argv`, which end with the script's path
    interpreter: list[str] = []  # with its option

    @property
    def file(self) -> str:
        """In the job's bundle."""
        return f"scripts/{self.number}"


class ChainPlace(Record, omit_defaults=True):
    """Where a job that a script has submitted stands in its chain. It outlasts the jobs before it. See chains.py."""

    first: JobId  # the job that a user has submitted
    within: JobId  # the last member of an array that it comes from, or else `first`
    number: int  # `first` has 1. It has one more than its submitter, and than any earlier leg that it waits for
    likeness: int = 0  # greater the more its script and name are like its submitter's. 0 if nothing is
    is_in_array: bool = False  # its call has made several members


class QueueJob(Record, omit_defaults=True):
    queue: Queue
    command: str = ""  # the script's path, as `scontrol show job` gives it
    copy: ScriptCopy | None = None  # if a user has submitted it. Otherwise see `script`
    own_directives: list[str] = []  # the text of each #TOWLINE line
    variables: dict[str, str] = {}  # those of the queue that the directives settle
    implied: dict[str, str] = {}  # more of them, which follow from other options than their own
    node_size: NodeSize = "asked"
    # What Slurm would give a task and a node, where the job may have more for the sake of its widest step. Or else 0.
    asked_task_cores: int = 0
    asked_node_cores: int = 0
    threads: int = 0  # what PBS gives the script as OMP_NUM_THREADS and NCPUS
    sets_threads: bool = False  # the script is seen to set OMP_NUM_THREADS itself
    # The script's files, with Slurm's patterns such as %j. `error` may equal `output`. Empty: there is no such file.
    output: str = ""
    error: str = ""
    input: str = ""
    names_in_folders: list[str] = []  # under PBS: those of `output` and `error`, for when their paths are folders
    appends: bool = False
    directory: str = ""  # in which the script starts
    umask: int | None = None
    writes: list[str] = []  # the real paths of the folders of `--writes`
    modules_home: str = ""  # of the submitter's module system, if the script calls it
    exported: list[str] = []  # those of `JobSpec.env` that the queue was asked to pass on
    signal: EarlySignal | None = None
    in_turn: bool = False  # its own array has %1, so the coordinator lets each member follow the one before
    array_id: JobId = ""  # that of the array's first member. The coordinator sets it
    # Set if an array's scripts may compare SLURM_JOB_ID with SLURM_ARRAY_JOB_ID. These are then equal in the first
    # member, and this tells what that member means by a dependency on that id.
    shared_id: SharedId | None = None
    # Those of `JobSpec.needs` that a dependency names. As on a shared file system, the job finds what they changed.
    follows: dict[JobId, Ending] = {}
    only_after: list[JobId] = []  # those of `JobSpec.needs` that need only end, and give it nothing
    # The members of each array that `afternotok` names. In `follows` any ending will do for them.
    one_must_fail: list[list[JobId]] = []
    # For a job with a dependency: what the submitted directory, and each folder of `--writes`, has had from other jobs.
    received: list[Received] = []
    # The coordinator sets this once the job's inputs hold those changes, which earlier releases did not. It has the
    # side jobs that had yet to end then, as in `spans_of`. See `coordinator/state/chains/followed.py`.
    beside: list[tuple[int, int]] | None = None
    failed_beside: list[tuple[int, int]] = []  # likewise, those that had not completed, and may yet be rerun
    # The rest is set if another job has submitted this one, with `sbatch` or `qsub`.
    submitter: JobId = ""  # it is among `follows`, and this job starts from its final directory
    alias: str = ""  # the id that the call printed, before the job existed
    chain: ChainPlace | None = None  # the coordinator sets it. See `coordinator/state/chains/places.py`
    is_like_first: bool = False  # its script runs the programs of the chain's first, as one that is made from that does
    filled_for: int | None = None  # the member with templates that began its chain, if one did
    script: bytes = b""  # as it was at the call
    from_login: bool = False  # it has `Submitter.login_env` in the place of the bundle's variables
    callers_umask: int | None = None
    callers_limits: dict[int, int] = {}  # the soft ones. These two take the place of the bundle's
    unset: list[str] = []  # variables of the bundle that the caller lacked

    @property
    def leaves_size_to_centre(self) -> bool:
        """The jobs of earlier releases show it only by lacking a number of tasks."""
        return self.node_size != "asked" or (self.queue == "slurm" and "SLURM_NTASKS" not in self.variables)
