"""`python -m towline.site.chain`, with the arguments that a provider gives to a pilot's proxy."""

import argparse
import asyncio
import contextlib
import os
import signal
import sys
from pathlib import Path

from towline.host.home import Home
from towline.host.log import log_to_stderr
from towline.host.turns import Turns
from towline.net.interfaces import fastest_address
from towline.protocol.base import Refusal
from towline.site.chain.keeper import Keeper

_LOOK_EVERY_S = 0.5


async def keep(args: argparse.Namespace) -> None:
    turns = Turns(Home(args.home), args.site)
    while "-standby" in args.pilot and not turns.is_called(args.pilot):  # it reads deployment.toml only after this
        await asyncio.sleep(_LOOK_EVERY_S)
    site = turns.home.deployment.sites.get(args.site)
    if site is None or site.daemons != "batch" or not turns.wanted.exists():
        raise Refusal(f"the daemons of {args.site} are no longer to run in batch jobs")
    task = asyncio.create_task(
        Keeper(turns, args.pilot, args.listen or fastest_address([site.agents[0].address])).run()
    )
    for signum in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signum, lambda: task.cancelling() or task.cancel())
    with contextlib.suppress(asyncio.CancelledError):
        await task


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--home", type=Path, required=True)
    for name in ("--site", "--pilot", "--node", "--listen"):
        parser.add_argument(name)
    log_to_stderr()
    # Each job inherits the environment of the one before, to which a login profile adds the same directories again.
    for name, value in os.environ.items():
        if name.endswith("PATH"):
            os.environ[name] = ":".join(dict.fromkeys(value.split(":")))
    try:
        asyncio.run(keep(parser.parse_args()))
    except (Refusal, OSError) as error:
        sys.exit(f"towline: {str(error) or 'the gateways did not start'}")


main()
