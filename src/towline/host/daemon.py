"""The main function that the long-lived daemons share."""

import argparse
import asyncio
import contextlib
import os
import resource
import signal
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import NoReturn

import uvloop

from towline.host.heap import fit_address_space_limit
from towline.host.home import Home
from towline.host.log import log_to_stderr
from towline.protocol.base import Refusal


def raise_file_limit() -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def exit_now() -> NoReturn:
    """Call this once everything is closed. It skips Python's shutdown, which takes tenths of a second."""
    sys.stderr.flush()
    os._exit(0)


def run_daemon(serve: Callable[[Home, str, int], Coroutine[None, None, None]]) -> None:
    """Runs `serve(home, site, index)` until SIGTERM cancels it. `index` counts in the deployment's list of its kind."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--site", required=True)
    parser.add_argument("--index", type=int, default=0)
    args = parser.parse_args()
    log_to_stderr()
    raise_file_limit()
    fit_address_space_limit()

    async def main() -> None:
        task = asyncio.create_task(serve(Home(args.home), args.site, args.index))
        for signum in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signum, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    try:
        uvloop.run(main())
    except Refusal as refusal:
        sys.exit(f"towline: {refusal}")
    exit_now()
