"""Chooses the ids of a node's new processes, so that no two live processes of the job have the same."""

import asyncio

from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext
from towline.pilot.image.restore import SavedNodes
from towline.pilot.process.pid_shares import ShareUse, shares_for, with_share
from towline.pilot.process.pids import (
    SHORT_GENERATIONS,
    PidTable,
    Window,
    first_generation,
    free_generations,
    next_generation,
)
from towline.protocol.levels import Since

_CHECK_S = 1.0


class NodeIds:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._chosen: tuple[int, Window] | None = None
        self._use: ShareUse | None = None
        self._tasks = Tasks(lambda error: context.break_off(f"the node's process ids could not be counted: {error!r}"))

    def new_table(self, saved: SavedNodes | None, next_host_pid: int) -> PidTable:
        """The first call decides for the whole incarnation."""
        generation, window = self._chosen = self._chosen or self._choose(saved, next_host_pid)
        return PidTable(generation, window=window)

    def _choose(self, saved: SavedNodes | None, next_host_pid: int) -> tuple[int, Window]:
        context = self._context
        node, nodes = context.node, len(context.launch.nodes)
        if saved:
            last, held = saved.last_generation, saved.generations_held
            of_ended = held - saved.generations_alive
            generation, window = next_generation(node, last, held, of_ended), Window.empty(next_host_pid)
        elif node:
            last, held, of_ended = 0, SHORT_GENERATIONS, set()
            generation, window = first_generation(node), Window.of(node, nodes, next_host_pid)
        else:
            return 0, Window()
        if (
            nodes - (not saved) > len(free_generations(last, held, of_ended))
            and context.launch.level >= Since.ID_SHARES
        ):
            generation = next_generation(0, last, held, of_ended)  # on all nodes, for processes that are not the job's
            left_out, alive = ({generation}, saved.blocks_alive) if saved else ({generation, *held}, set())
            if shares := shares_for(nodes, generation, left_out, alive):
                self._use = ShareUse(window := with_share(window, shares[node]))
                self._tasks.start(self._watch())
            else:
                context.fail(f"its processes on {nodes:,} nodes cannot all have different ids. Run it on fewer nodes")
        if window.ranges:
            window.publish(context.run_dir)
        return generation, window

    def check(self) -> str | None:
        """Before a cut or an exit counts. If an id may have been given twice, it breaks off, and returns why."""
        if problem := self._use.excess() if self._use else None:
            self._context.break_off(problem)
        return problem

    async def _watch(self) -> None:
        while not self.check():
            await asyncio.sleep(_CHECK_S)

    async def close(self) -> None:
        await self._tasks.close()
