"""The names of the networks between a site's nodes: Towline's own TCP, or a libfabric provider such as `cxi`."""

import re

AUTO, TCP = "auto", "tcp"
NO_FAST_NETWORK = "its nodes have no RDMA device"  # as a `why_network`
_NAME = re.compile(r"\w{1,24}(;\w{1,24})?", re.ASCII)


def check_setting(network: str) -> None:
    """Raises ValueError."""
    if not _NAME.fullmatch(network) or network != network.lower():
        raise ValueError(f'network must be "{AUTO}", "{TCP}" or a libfabric provider such as "verbs", not {network!r}')
