"""Pilots as Slurm jobs. One `squeue` covers them all, and they are cancelled by name."""

import math
import os
import shlex
from typing import Literal

from towline.protocol.base import PilotId
from towline.protocol.providers import Listed, PilotRequest, SlurmConfig
from towline.site.providers import shell
from towline.site.providers.base import QueueError, Site

_RUNNING = {"RUNNING", "COMPLETING", "RESIZING", "SIGNALING", "STAGE_OUT"}
# A suspended job holds no processor, perhaps for hours, so its ranks are better off elsewhere.
_ENDED: dict[str, Literal["expired", "preempted", "lost"]] = {
    "TIMEOUT": "expired",
    "DEADLINE": "expired",
    "PREEMPTED": "preempted",
    "SUSPENDED": "preempted",
    **dict.fromkeys(("BOOT_FAIL", "CANCELLED", "COMPLETED", "FAILED", "NODE_FAIL", "OUT_OF_MEMORY"), "lost"),
    **dict.fromkeys(("REVOKED", "SPECIAL_EXIT", "REQUEUE_HOLD"), "lost"),
}
_FORMAT = "%j|%T|%D|%L|%r"


class SlurmProvider:
    def __init__(self, site: Site, config: SlurmConfig) -> None:
        self._site, self._config, self._files = site, config, shell.PilotFiles(site)
        # A user's own defaults for these commands could hide pilots, or wait for an answer from the keyboard.
        env = {name: value for name, value in os.environ.items() if not name.startswith(("SQUEUE_", "SCANCEL_"))}
        self._env = env | config.env

    async def submit(self, request: PilotRequest) -> None:
        self._files.prepare()
        (await shell.run(["sbatch", *self._options(request)], self._env, self._script(request))).check_submission()

    def _options(self, request: PilotRequest) -> list[str]:
        site, config = self._site.config, self._config
        memory_bytes = site.memory_per_node_bytes
        options = {
            "nodes": request.nodes,
            "ntasks-per-node": 1,
            "cpus-per-task": site.slots_per_node,
            "mem": memory_bytes and f"{memory_bytes >> 20}M",
            "time": request.wall_s and math.ceil(request.wall_s / 60),
            "signal": site.notice_s and "USR1@1",  # sent on preemption too, where the site has that enabled
            "account": config.account,
            "partition": config.partition,
            "qos": config.qos,
            "chdir": self._files.directory,
            "output": self._files.log(request.id).name,
            "export": "ALL",
        }
        chosen = [f"--{name}={value}" for name, value in options.items() if value]
        return [*chosen, *config.options, "--no-requeue", f"--job-name={self._site.queue_name(request.id)}"]

    def _script(self, request: PilotRequest) -> str:
        proxy = shell.proxy_line(self._site, self._config, request.id, '"$SLURM_NODEID"')
        each_node = f"--nodes={request.nodes} --ntasks={request.nodes} --ntasks-per-node=1"
        cores = f"--cpus-per-task={self._site.config.slots_per_node} --cpu-bind=none"
        srun = f"srun {each_node} {cores} --mpi=none --export=ALL /bin/bash -c {shlex.quote(f'exec {proxy}')}"
        return shell.batch_script(self._site, f"{srun} &", shell.setup_lines(self._config))

    async def poll(self) -> list[Listed]:
        options = [f"--user={os.getuid()}", "--all", "--states=all", "--noheader", "--noconvert", f"--format={_FORMAT}"]
        listing = self.parse((await shell.run(["squeue", *options], self._env)).check())
        for listed in listing:
            if listed.detail.endswith(("FAILED", "COMPLETED")):
                listed.detail += f"; {self._files.last_words(listed.id)}"
        return listing

    def parse(self, text: str) -> list[Listed]:
        listing = []
        for line in text.splitlines():
            name, *fields = line.split("|", 4)
            if (id := self._site.pilot_named(name)) is None:
                continue
            if len(fields) < 4 or not (nodes := shell.parse_count(fields[1])):
                raise QueueError(f"cannot read this line from squeue: {line[:200]!r}")
            state, _, time_left, reason = fields
            if state in _ENDED:
                listed = Listed(id=id, state="ended", nodes=nodes, end=_ENDED[state], detail=f"Slurm says {state}")
            elif state in _RUNNING:
                listed = Listed(id=id, state="running", nodes=nodes, ends_in_s=shell.parse_clock_s(time_left))
            else:
                listed = Listed(id=id, state="queued", nodes=nodes, detail="" if reason == "None" else reason[:200])
            listing.append(listed)
        return listing

    async def cancel(self, pilot: PilotId) -> None:
        command = ["scancel", "--quiet", f"--user={os.getuid()}", f"--name={self._site.queue_name(pilot)}"]
        (await shell.run(command, self._env)).check()
