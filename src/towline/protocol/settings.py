"""What a job's processes inherit from the shell that submitted it.

It is a file of the job's bundle, so an array stores it once and no status shows it. The first release wrote none.
"""

from towline.protocol.base import Versioned
from towline.protocol.versions import decode_versioned

SETTINGS_VERSION = 1
SETTINGS_FILE = "settings.msgpack"


class ProcessSettings(Versioned):
    env: dict[bytes, bytes]  # `JobSpec.env` takes precedence
    umask: int
    soft_limits: dict[int, int]  # by RLIMIT number; -1 is no limit


def decode_settings(data: bytes) -> ProcessSettings:
    return decode_versioned("the record of the job's settings", data, ProcessSettings, SETTINGS_VERSION)
