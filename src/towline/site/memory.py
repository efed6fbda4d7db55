"""What an agent keeps on disk. Losing it costs time but no promise: proxies and the queue tell the rest again."""

from pathlib import Path

import msgspec

from towline.host.disk import replace_file
from towline.protocol.base import Endpoint, JobId, Record, Refusal
from towline.protocol.providers import PilotRequest

MEMORY_VERSION = 1
MAX_MEMORY_BYTES = 64 << 20


class KnownNode(Record):
    instance: str
    endpoint: Endpoint
    slots: int
    memory_bytes: int
    cpu: int  # index in `Memory.cpus`
    answers_probes: bool


class KnownPilot(Record):
    request: PilotRequest
    nodes: list[KnownNode] = []  # empty until it runs


class Memory(Record):
    version: int = MEMORY_VERSION
    highest_term: int = 0
    highest_epochs: dict[JobId, int] = {}
    pilots: list[KnownPilot] = []
    cpus: list[list[str]] = []  # the distinct sets of flags


class _Versioned(Record):
    version: int


def load_memory(path: Path) -> Memory:
    if not path.exists():
        return Memory()
    remedy = "remove the file, and the agent will learn its state again"
    if path.stat().st_size > MAX_MEMORY_BYTES:
        raise Refusal(f"{path} is too large to be an agent's memory; {remedy}")
    data = path.read_bytes()
    try:
        version = msgspec.json.decode(data, type=_Versioned).version
        if version != MEMORY_VERSION:
            raise Refusal(f"{path} has version {version}; this Towline reads {MEMORY_VERSION}")
        memory = msgspec.json.decode(data, type=Memory)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise Refusal(f"{path} is damaged ({error}); {remedy}") from None
    if any(not 0 <= node.cpu < len(memory.cpus) for pilot in memory.pilots for node in pilot.nodes):
        raise Refusal(f"{path} is damaged (a node names an unknown CPU); {remedy}")
    return memory


def save_memory(path: Path, memory: Memory) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    replace_file(path, msgspec.json.encode(memory))
