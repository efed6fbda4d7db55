"""Keeps all who open a named pipe on one node, since its bytes lie in that node's kernel.

The pipe's name is in the model like any other. Before a process opens it, the first node hears of that process's slot,
and compares it with that of the pipe's first user. Each cut saves those, as a process may be waiting in `open`.
"""

from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.errors import readable
from towline.pilot.files.replica.changes import OpensPipe
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.requests.requests import Handlers, Kind, Request

_IN_TWO_CELLS = (
    "processes of two cells open the named pipe {}, but its bytes cannot leave a node. Use it within one cell, whose"
    " size --ranks-per-cell sets. A script is in the first."
)


class PipeUsers:
    def __init__(self, context: NodeContext, replica: Replica, exchange: Exchange) -> None:
        self._context, self._replica, self._exchange = context, replica, exchange
        self.first_slots: dict[int, int] = {}  # by pipe. Only the first node has them
        self._told: dict[int, set[int]] = {}  # by pipe: the slots of this node that the first has heard of
        self.handlers: Handlers = {Kind.OPEN_PIPE: self._before_opening}

    async def _before_opening(self, request: Request) -> int:
        slot = self._context.cells.slot_of(request.start, self._context.launch.spec)
        if slot not in self._told.get(request.file_id, ()):
            with self._replica.pinned(request.file_id):
                self.on_change(change := OpensPipe(request.file_id, slot))
                self._exchange.flush(change)
                await self._exchange.settle()
                self._told.setdefault(request.file_id, set()).add(slot)
        return int(self._replica.file_table.header.epoch)

    def on_change(self, change: OpensPipe) -> None:
        context = self._context
        if context.node or change.id not in self._replica.slots:
            return
        slots = self.first_slots.setdefault(change.id, change.slot), change.slot
        if not context.cells.stay_together(slots, context.launch.spec):
            name = readable(self._replica.model.path(change.id))
            if context.cells.are_of_one_cell(slots, context.launch.spec):
                context.need_whole_cells(f"its processes share the named pipe {name}")
            else:
                context.fail(_IN_TWO_CELLS.format(name))

    def forget(self, file_id: int) -> None:
        self.first_slots.pop(file_id, None)
        self._told.pop(file_id, None)
