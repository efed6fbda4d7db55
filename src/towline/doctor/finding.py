from typing import Literal

import msgspec


class Finding(msgspec.Struct):
    site: str  # empty for the deployment as a whole
    check: str
    verdict: Literal["ok", "warn", "fail", "skip"]
    text: str
    remedy: str = ""
