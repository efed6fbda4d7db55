"""Keeps a program's file from being written while it runs on any node, as Linux does on one.

The kernel cannot, since the job's programs start as arguments of a loader. So a process asks before it opens a file
for writing that some node has prepared to run.
"""

import enum
import errno
from collections import Counter

from towline.host.layouts.files import MAY_RUN
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.replica.changes import ProgramNews
from towline.pilot.files.replica.processes import processes_in, runs_code_of
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.requests.requests import Handlers, Kind, Request
from towline.pilot.files.tracing.unobserved import interpreter_of, is_code


class _News(enum.IntEnum):
    STARTS, IS_IT_RUNNING, IT_RUNS = 1, 2, 3


class Running:
    def __init__(self, replica: Replica, exchange: Exchange) -> None:
        self._replica, self._exchange = replica, exchange
        self._started_here: set[int] = set()
        self._started_elsewhere: set[int] = set()
        self._times_running: Counter[int] = Counter()  # how often another node has answered so
        self.handlers: Handlers = {Kind.WRITE_PROGRAM: self._may_write}

    def note_brought(self, file_id: int, path: bytes) -> None:
        """For a file that a loader or a restore is about to map."""
        self._replica.always_audited.add(file_id)
        is_new = file_id in self._replica.slots and file_id not in self._started_here
        if is_new and is_code(path) and interpreter_of(path):
            self._started_here.add(file_id)
            self._replica.entry(file_id).flags |= MAY_RUN
            self._tell(_News.STARTS, file_id)

    def on_news(self, news: int, file_id: int) -> None:
        if file_id not in self._replica.slots:
            return
        if news == _News.STARTS:
            self._started_elsewhere.add(file_id)
            self._replica.deferred.lay_out([file_id])
            self._replica.entry(file_id).flags |= MAY_RUN
        elif news == _News.IS_IT_RUNNING and self._runs_here(file_id):
            self._tell(_News.IT_RUNS, file_id)
        elif news == _News.IT_RUNS:
            self._times_running[file_id] += 1

    def forget(self, file_id: int) -> None:
        self._started_here.discard(file_id)
        self._started_elsewhere.discard(file_id)
        self._times_running.pop(file_id, None)

    async def _may_write(self, request: Request) -> int:
        file_id, times = request.file_id, self._times_running[request.file_id]
        if self._runs_here(file_id):
            return -errno.ETXTBSY
        if file_id in self._started_elsewhere:
            self._tell(_News.IS_IT_RUNNING, file_id)
            await self._exchange.settle()
        return -errno.ETXTBSY if self._times_running[file_id] > times else int(self._replica.file_table.header.epoch)

    def _tell(self, news: _News, file_id: int) -> None:
        self._exchange.flush(ProgramNews(file_id, news))

    def _runs_here(self, file_id: int) -> bool:
        if file_id not in self._started_here:
            return False
        root, inode = bytes(self._replica.root), self._replica.entry(file_id).inode
        return any(runs_code_of(process, root, inode) for process in processes_in(root))
