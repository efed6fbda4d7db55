"""Carries out a user's events on one node, each once, however often the lead's call arrives."""

import asyncio

from towline.host.tasks import Tasks
from towline.pilot.files import Workspace
from towline.pilot.node.rank_processes import RankProcesses
from towline.protocol import gang
from towline.protocol.base import Refusal


class NodeEvents:
    def __init__(self, files: Workspace, processes: RankProcesses, tasks: Tasks) -> None:
        self._files, self._processes, self._tasks = files, processes, tasks
        self._signalled: dict[str, bool] = {}  # this and the next are by the event's key
        self._placed: dict[str, asyncio.Task[None]] = {}

    async def handle(self, request: gang.EventRequest) -> bool | None:
        match request:
            case gang.CheckHandlers(number=number):
                return self._processes.are_ready_for(number)
            case gang.SignalRanks(key=key, number=number):
                if key not in self._signalled:
                    self._signalled[key] = self._processes.signal_ranks(number)
                return self._signalled[key]
            case gang.PlaceFiles(key=key):
                if key not in self._placed:
                    self._placed[key] = self._tasks.start(self._files.puts.place(request))
                await asyncio.wait([placing := self._placed[key]])
                if placing.cancelled() or placing.exception():
                    raise Refusal("the node could not place the files", gang.PASSING)
                return None
