"""What a job's processes inherit from the shell that submitted it.

It is a file of the job's bundle, so an array stores it once and no status shows it. The first release wrote none.
"""

import msgspec

from towline.protocol.base import Refusal, Versioned

SETTINGS_VERSION = 1
SETTINGS_FILE = "settings.msgpack"


class ProcessSettings(Versioned):
    env: dict[bytes, bytes]  # `JobSpec.env` takes precedence
    umask: int
    soft_limits: dict[int, int]  # by RLIMIT number; -1 is no limit


def decode_settings(data: bytes) -> ProcessSettings:
    version = msgspec.msgpack.decode(data, type=Versioned).version
    if version != SETTINGS_VERSION:
        raise Refusal(f"the job's settings have version {version}; this Towline reads {SETTINGS_VERSION}")
    return msgspec.msgpack.decode(data, type=ProcessSettings)
