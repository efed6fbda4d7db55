"""What a job's processes inherit from the shell that submitted it.

It is a file of the job's bundle, so an array stores it once and no status shows it. The first release wrote none.
"""

from towline.protocol.base import Record, Versioned
from towline.protocol.login_profile import Profile
from towline.protocol.queue_variables import QUEUE_VARIABLE, queue_remedy
from towline.protocol.versions import decode_versioned

SETTINGS_VERSION = 1
SETTINGS_FILE = "settings.msgpack"
SUBMITTER_FILE = "submitter.msgpack"
MOUNTS_FILE = "mounts.msgpack"  # by the submitter's mount point: a number for its file system, below 1024
TIMES_FILE = "times.msgpack"  # by path: the modification times of links, and of files that are only listed
NO_MODULES = "no-modules"  # in the run directory, and last on PATH if the job `watches_modules`
MODULES_REMEDY = (
    "which no rank's shell will know. Load the modules before you submit, and drop that line: your environment, and "
    "the software that it names, go with the job"
)


class ProcessSettings(Versioned):
    env: dict[bytes, bytes]  # `JobSpec.env` takes precedence
    umask: int
    soft_limits: dict[int, int]  # by RLIMIT number; -1 is no limit


def decode_settings(data: bytes) -> ProcessSettings:
    return decode_versioned("the record of the job's settings", data, ProcessSettings, SETTINGS_VERSION)


class Submitter(Record):
    """What the processes do not inherit, but may ask for. It is no part of the id by which a repeat is recognised."""

    withheld: list[bytes] = []  # the names of the variables that stayed behind: secrets, and a queue's
    # Within a queue's job: its id and the like, which the job keeps, and the variables that describe its nodes, which
    # are made true. See queue_variables.py.
    queue_signs: dict[bytes, bytes] = {}
    node_variables: list[str] = []
    host: str = ""  # the submitter's, for a batch script
    broadcasts: bool = False  # its scripts name `sbcast`
    user: bytes = b""  # the submitter's account and its home, if the job has their paths
    home: bytes = b""
    command_dirs: list[bytes] = []  # where the job's own commands lie, if its PATH is the site's
    watches_python: bool = False  # see pilot/software/in_python.py. A job from before that meets no new check
    watches_modules: bool = False  # its scripts name `module load` where it may never run
    array: list[int] = []  # the number of members, the first and the last
    withheld_stdin: str = ""  # why the job lacks what may have been its input. See pilot/node/scripts/withheld_stdin.py
    # If its scripts name `sbatch` or `qsub`: the variables of a new login, for a job that they submit without theirs,
    # and those of `JobSpec.env` that came from the submitter's shell, which such a job lacks.
    login_env: dict[bytes, bytes] | None = None
    tuning: list[str] = []
    profiles: dict[str, Profile] = {}  # by the kind of shell, for the login scripts that they may submit
    # If they name `sbatch` or `qsub`, by a script's name: the lines about jobs' ids in it, and in those that it runs.
    id_lines: dict[str, str] = {}
    lacks_mpi: bool = (
        False  # nothing that it is seen to run is linked with one, so its scripts may be written for any launcher
    )


def withheld_remedy(name: str) -> str:
    if QUEUE_VARIABLE.fullmatch(name):
        return queue_remedy(name)
    return (
        "which is set and looks like a secret. A job's variables are stored and sent to other sites. Pass it with "
        f"--env {name}, or leave it out with --env {name}= or `unset`"
    )
