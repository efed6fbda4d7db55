"""Settings of the providers, through which an agent requests and releases pilots, and what a provider reports."""

import signal
from typing import Annotated, Literal

import msgspec

from towline.protocol.base import PilotId, Record

VACATE_SIGNAL = signal.SIGUSR2  # tells a local pilot that the daemons stop within `patience_s`

Seconds = Annotated[float, msgspec.Meta(gt=0)]


class ProviderSettings(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, tag_field="kind"):
    poll_s: Seconds = 30.0  # between looks at the queue, when nothing calls for one sooner
    timeout_s: Seconds = 60.0  # for each call to the queue


class LocalConfig(ProviderSettings, tag="local"):
    """Pilots are processes on the agent's own host."""

    poll_s: Seconds = 1.0


class LabConfig(ProviderSettings, tag="lab"):
    """One of the lab's emulated queues."""

    address: str


class ScriptSettings(ProviderSettings, kw_only=True):
    """For providers whose pilots start from a shell script."""

    setup: list[str] = []  # shell lines that run first, such as `module load`; one that fails ends the pilot
    python: str | None = None  # one that has Towline, on the compute nodes; by default the agent's own
    listen: str | None = None  # a shell word for a node's own address, such as "$(hostname)-ib"


class BatchSettings(ScriptSettings, kw_only=True):
    """The compute nodes must see the agent's home directory, at the same path."""

    env: dict[str, str] = {}  # for the queue's own commands
    daemon_options: list[str] | None = None  # in the place of `options`, for the jobs of `daemons = "batch"`
    notice_signal: Literal["USR1", "TERM"] = "USR1"  # the first signal of a preemption, `notice_s` before its end


class SlurmConfig(BatchSettings, tag="slurm"):
    account: str | None = None
    partition: str | None = None
    qos: str | None = None
    options: list[str] = []  # for sbatch; they override Towline's


class PbsConfig(BatchSettings, tag="pbs"):
    account: str | None = None
    queue: str | None = None
    chunk: str = ""  # more resources for each node, such as "model=rome"
    options: list[str] = []  # for qsub


class CommandConfig(BatchSettings, tag="command", kw_only=True):
    """Three shell commands of the user's own. docs/sites.md says what each must do."""

    submit: str
    list: str
    cancel: str


class Ec2Config(ScriptSettings, tag="ec2", kw_only=True):
    """Each pilot is one Spot instance. boto3 finds the account's keys in its usual places."""

    poll_s: Seconds = 15.0
    python: str | None = "python3"
    region: str
    image: str
    instance_types: Annotated[list[str], msgspec.Meta(min_length=1)]  # tried in order
    subnets: list[str] = []  # each is tried for each type
    security_groups: list[str] = []
    key_name: str | None = None
    disk_gb: int | None = None  # of the root volume
    max_price: str | None = None  # dollars an hour
    user: str = "nobody"  # who runs the proxy and the ranks; the set-up lines run as root
    halt: str = "shutdown -h now"  # how a worker ends itself
    handover_port: Annotated[int, msgspec.Meta(ge=1024, le=65535)] = 7399  # where a new worker awaits its credential
    endpoint_url: str | None = None
    metadata_url: str = "http://169.254.169.254"


ProviderConfig = LocalConfig | LabConfig | SlurmConfig | PbsConfig | CommandConfig | Ec2Config


class PilotRequest(Record):
    id: PilotId
    nodes: int
    wall_s: float | None = None
    exclude: list[str] = []  # the host names of sick nodes. A queue that cannot leave them out may grant them


class Listed(Record):
    """What a queue says of one pilot. `running` lasts until its processes have been killed."""

    id: PilotId
    state: Literal["queued", "running", "ended"]
    nodes: int
    ends_in_s: float | None = None  # until its wall limit
    setup_s: float = 0.0  # how long it may take to set itself up, before its proxies start
    end: Literal["expired", "preempted", "lost", "refused"] | None = None  # `refused`: it could never have started
    most_nodes: int | None = None  # with `refused`: a request for no more than these may start
    least_nodes: int | None = None  # or one for at least these
    is_held: bool = False  # with `queued`: it waits until a person releases it
    failed_hosts: list[str] = []  # with `lost` or `running`: the nodes on which its proxy failed at birth
    detail: str = ""
