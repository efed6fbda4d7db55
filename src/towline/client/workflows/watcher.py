"""`python -m towline.client.workflows.watcher`: polls in the background, for a driver that only watches files.

- Each stand-in starts one if a job has not ended and none runs. So a login node that ends it costs only time.
- It does what `squeue` does. It begins no poll while a stand-in submits or polls, and those wait a while for one that
  it has begun. So they answer as they would without it.
- It ends with the last job, or once it has had no answer for an hour.
"""

import contextlib
import os
import subprocess
import sys
import time

from towline.client.client import Client
from towline.client.workflows.ledger import Ledger
from towline.client.workflows.queue import Queue
from towline.host.heap import fit_address_space_limit
from towline.protocol.base import Refusal

POLLS_ONLY_VARIABLE = "TOWLINE_POLLS_ONLY"
_LEAST_REST_S, _MOST_REST_S = 2.0, 60.0
_REST_PER_WORK = 50  # so that it takes a fiftieth of a core
_PATIENCE_S = 5.0
_TROUBLE_S, _MOST_TROUBLE_S = 60.0, 3600.0


def _has_work(ledger: Ledger) -> bool:
    """Cylc and Snakemake ask about their own jobs."""
    entries = filter(None, map(ledger.get, ledger.unended_ids()))
    return any(not (entry.has_ended or entry.is_of_tool) for entry in entries)


def _command(troubled_s: float) -> list[str]:
    return [sys.executable, "-P", "-m", "towline.client.workflows.watcher", str(troubled_s)]


def start_watcher(client: Client, ledger: Ledger) -> None:
    if os.environ.get(POLLS_ONLY_VARIABLE):
        return
    with ledger.watching() as is_free:
        pass
    if is_free and _has_work(ledger):
        env, nowhere = os.environ | {"TOWLINE_HOME": str(client.home.path.absolute())}, subprocess.DEVNULL
        subprocess.Popen(
            _command(0.0), stdin=nowhere, stdout=nowhere, stderr=nowhere, cwd="/", env=env, start_new_session=True
        )


def watch(client: Client) -> bool:
    """Returns False if no coordinator has answered for a while."""
    queue = Queue(client)
    while _has_work(queue.ledger):  # once more without the lock, since a stand-in that met it has started no other
        with queue.ledger.watching() as is_only_one:
            if not is_only_one:
                break
            if not _poll_until_done(client, queue):
                return False
    return True


def _poll_until_done(client: Client, queue: Queue) -> bool:
    rest_s, answered_s = _LEAST_REST_S, time.monotonic()
    while _has_work(queue.ledger):
        time.sleep(rest_s)
        try:
            client.jobs(queue.ledger.unended_ids()[:1] or ["1"], missing_ok=True)  # an outage must hold up no stand-in
        except (ConnectionError, Refusal):
            if time.monotonic() - answered_s > _TROUBLE_S:
                return False
            continue
        answered_s, began_s = time.monotonic(), time.process_time()
        has_ended_any = queue.poll_unasked()
        work_s = 0.0 if has_ended_any else time.process_time() - began_s
        rest_s = min(max(_LEAST_REST_S, _REST_PER_WORK * work_s), _MOST_REST_S)
    return True


def main(troubled_s: float) -> None:
    fit_address_space_limit()
    began_s = time.monotonic()
    with contextlib.suppress(OSError, Refusal):  # as when the deployment has been deleted
        with Client(patience_s=_PATIENCE_S) as client:
            if watch(client):
                return
        troubled_s = _TROUBLE_S + troubled_s * (time.monotonic() - began_s < 2 * _TROUBLE_S)
        if troubled_s < _MOST_TROUBLE_S:  # afresh, in case Towline, deployment.toml or the credentials have changed
            os.execv(sys.executable, _command(troubled_s))


if __name__ == "__main__":
    main(float(sys.argv[1]))
