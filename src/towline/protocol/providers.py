"""Settings of the providers, through which an agent requests and releases pilots, and what a provider reports."""

from typing import Literal

import msgspec

from towline.protocol.base import PilotId, Record


class ProviderSettings(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, tag_field="kind"):
    poll_s: float = 30.0  # between looks at the queue, when nothing calls for one sooner
    timeout_s: float = 60.0  # for each call to the queue


class LocalConfig(ProviderSettings, tag="local"):
    """Pilots are processes on the agent's own host."""

    poll_s: float = 1.0


class LabConfig(ProviderSettings, tag="lab"):
    """One of the lab's emulated queues."""

    address: str


ProviderConfig = LocalConfig | LabConfig


class PilotRequest(Record):
    id: PilotId
    nodes: int
    wall_s: float | None = None


class Listed(Record):
    """What a queue says of one pilot. `running` lasts until its processes have been killed."""

    id: PilotId
    state: Literal["queued", "running", "ended"]
    nodes: int
    ends_in_s: float | None = None  # until its wall limit
    end: Literal["expired", "preempted", "lost"] | None = None
    detail: str = ""
