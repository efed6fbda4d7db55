"""Runs a proxy on a Spot instance: awaits its credential, and turns the instance's notice into a SIGUSR1."""

import argparse
import contextlib
import http.client
import math
import signal
import socket
import subprocess
import sys
import urllib.request
from pathlib import Path

from towline.host.clock import now_s
from towline.host.home import Home
from towline.protocol.identity import Identity
from towline.site.providers import handover

POLL_S = 2.0
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # the metadata must not pass a web proxy


def has_notice(metadata_url: str) -> bool:
    """The metadata service answers 404 until there is a notice."""
    token_request = urllib.request.Request(
        f"{metadata_url}/latest/api/token", method="PUT", headers={"X-aws-ec2-metadata-token-ttl-seconds": "60"}
    )
    try:
        with _opener.open(token_request, timeout=POLL_S) as reply:
            headers = {"X-aws-ec2-metadata-token": reply.read(4096).decode()}
        request = urllib.request.Request(f"{metadata_url}/latest/meta-data/spot/instance-action", headers=headers)
        with _opener.open(request, timeout=POLL_S):
            return True
    except (OSError, ValueError, http.client.HTTPException):
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--metadata", required=True)
    parser.add_argument("--site", required=True)
    parser.add_argument("--token", required=True)
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--listen", default="")
    parser.add_argument("--wall-s", type=float, default=math.inf)
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    home = Home(Path())
    site, timing = home.deployment.sites[args.site], home.deployment.timing
    wait_s = timing.orphan_s
    if site.budget_slot_hours is not None and site.provider:  # nobody can tell this worker that it is spent
        wait_s = min(wait_s, timing.patience_s + site.provider.poll_s)
    try:
        with socket.create_server((args.listen, args.port)) as server:
            credential = home.credential(Identity("proxy", "node", args.site))
            pilot = handover.take(server, home.authority, credential, args.token, wait_s)
    except OSError as error:
        sys.exit(f"towline: {error}")
    command = [pilot if word == handover.PILOT_TO_COME else word for word in args.command]
    proxy, deadline_s, warned = subprocess.Popen(command), now_s() + args.wall_s, False
    while proxy.poll() is None:
        if now_s() > deadline_s:
            proxy.kill()
        elif not warned and has_notice(args.metadata):
            proxy.send_signal(signal.SIGUSR1)
            warned = True
        with contextlib.suppress(subprocess.TimeoutExpired):
            proxy.wait(POLL_S)
    sys.exit(proxy.returncode)


if __name__ == "__main__":
    main()
