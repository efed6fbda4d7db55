"""Pilots through the user's own submit, list and cancel commands. Facts reach them as environment variables."""

import math
import os
import re
from typing import Literal

from towline.protocol.base import PilotId
from towline.protocol.providers import CommandConfig, Listed, PilotRequest
from towline.site.providers import shell
from towline.site.providers.base import QueueError, QueueRefusal, Site

REFUSED_STATUS = 2
_STATES: dict[str, Literal["queued", "running", "ended"]] = {"queued": "queued", "running": "running", "ended": "ended"}


class CommandProvider:
    def __init__(self, site: Site, config: CommandConfig) -> None:
        self._site, self._config, self._files = site, config, shell.PilotFiles(site)

    async def _run(self, command: str, **facts: object) -> shell.Finished:
        env = {f"TOWLINE_{name.upper()}": str(value) for name, value in facts.items()}
        env["TOWLINE_HOME"] = str(self._site.home.path)
        return await shell.run(["/bin/sh", "-c", command], os.environ | self._config.env | env)

    async def submit(self, request: PilotRequest) -> None:
        done = await self._run(
            self._config.submit,
            name=self._site.queue_name(request.id),
            nodes=request.nodes,
            slots=self._site.config.slots_per_node,
            wall_s=math.ceil(request.wall_s) if request.wall_s else "",
            exclude=",".join(request.exclude),
            script=self._files.write_script(request.id, shell.node_script(self._site, self._config, request.id)),
            output=self._files.log(request.id),
        )
        if done.status == REFUSED_STATUS:
            self._files.remove_script(request.id)
            raise QueueRefusal(done.complaint)
        done.check()

    async def poll(self) -> list[Listed]:
        return self.parse((await self._run(self._config.list)).check())

    def parse(self, text: str) -> list[Listed]:
        listing = []
        for words in map(str.split, text.splitlines()):
            if not words or (id := self._site.pilot_named(words[0])) is None:
                continue
            _, state, count, left, extra = [*words, "", "", "", ""][:5]
            nodes = shell.parse_count(count)
            if state not in _STATES or not nodes or extra or not re.fullmatch(r"(-?\d{1,9}(\.\d{1,9})?)?", left):
                shape = "NAME queued|running|ended NODES [SECONDS_LEFT]"
                raise QueueError(f"the list command printed {' '.join(words)[:200]!r}, not {shape}")
            detail = self._files.last_words(id) if state == "ended" else ""
            ends_in_s = float(left) if left else None
            listing.append(Listed(id=id, state=_STATES[state], nodes=nodes, ends_in_s=ends_in_s, detail=detail))
        return listing

    async def cancel(self, pilot: PilotId) -> None:
        (await self._run(self._config.cancel, name=self._site.queue_name(pilot))).check()
        self._files.remove_script(pilot)
