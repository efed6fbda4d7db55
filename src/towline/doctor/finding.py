from typing import Literal

import msgspec

from towline.protocol.site import LimitsCheck


class Finding(msgspec.Struct):
    site: str  # empty for the deployment as a whole
    check: str
    verdict: Literal["ok", "warn", "fail", "skip"]
    text: str
    remedy: str = ""

    @classmethod
    def of_limits(cls, site: str, found: LimitsCheck) -> "Finding":
        return cls(site, "limits", found.verdict, found.text, found.remedy)
