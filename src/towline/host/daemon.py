"""The main function that the long-lived daemons share.

A daemon is never half alive. If a background task, a thread or a callback of the event loop fails, it exits as if it
had been killed, which loses nothing, and its supervisor starts it again.
"""

import argparse
import asyncio
import contextlib
import logging
import os
import resource
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, NoReturn

import uvloop

from towline.host import tasks
from towline.host.heap import fit_address_space_limit
from towline.host.home import Home
from towline.host.log import log_to_stderr
from towline.host.threads import ThreadPool
from towline.protocol.base import Refusal

log = logging.getLogger(__name__)


def raise_file_limit() -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def exit_now(status: int = 0) -> NoReturn:
    """Call this once everything is closed. It skips Python's shutdown, which takes tenths of a second."""
    try:
        sys.stderr.flush()
    finally:
        os._exit(status)


def _exit_on_failures(loop: asyncio.AbstractEventLoop) -> None:
    def in_thread(failure: threading.ExceptHookArgs) -> None:
        try:
            log.error("a thread failed", exc_info=failure.exc_value)
        finally:
            exit_now(1)

    def in_loop(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        try:
            loop.default_exception_handler(context)
        finally:
            # The loop also reports connections that broke, and errors in results that were no longer wanted.
            error, is_callback = context.get("exception"), context["message"].startswith("Exception in callback")
            if isinstance(error, MemoryError) or (is_callback and not isinstance(error, asyncio.InvalidStateError)):
                exit_now(1)

    tasks.on_failure.append(lambda: exit_now(1))
    threading.excepthook = in_thread
    loop.set_exception_handler(in_loop)


def _await_turn(home: Home, site: str, addresses: list[str] | None) -> None:
    """In a batch job, stdin is a socket to the job's keeper, which hears that the daemon is ready and lets it begin."""
    config = home.deployment.sites.get(site)
    if addresses:
        home.listen_instead[addresses[0]] = addresses[1]
        if not (os.write(0, b".") and os.read(0, 1)):
            raise Refusal("its batch job has ended")
    elif config and config.daemons == "batch":
        raise Refusal(f"the daemons of {site} are to run in batch jobs: run `towline down`, and then `towline up`")


def run_daemon(serve: Callable[[Home, str, int], Coroutine[None, None, None]]) -> None:
    """Runs `serve(home, site, index)` until SIGTERM cancels it. `index` counts in the deployment's list of its kind."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--site", required=True)
    parser.add_argument("--index", type=int, default=0)
    parser.add_argument("--in-batch-job", nargs=2, metavar=("ADDRESS", "INSTEAD"))
    args = parser.parse_args()
    home = Home(args.home)
    log_to_stderr()
    raise_file_limit()
    fit_address_space_limit()

    async def main() -> None:
        _exit_on_failures(loop := asyncio.get_running_loop())
        loop.set_default_executor(ThreadPool())
        task = asyncio.create_task(serve(home, args.site, args.index))
        for signum in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signum, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    try:
        _await_turn(home, args.site, args.in_batch_job)
        uvloop.run(main())
    except Refusal as refusal:
        sys.exit(f"towline: {refusal}")
    except Exception:
        traceback.print_exc()
        exit_now(1)  # Python's shutdown would wait for every thread, which may be blocked for good
    exit_now()
