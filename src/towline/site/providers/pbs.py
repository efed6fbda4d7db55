"""Pilots as jobs of PBS Professional or OpenPBS.

Finished jobs are not listed, since history is off by default: a pilot that has ended vanishes, and leaves its output.

A notice reaches every process in the job's sessions, and the job ends with its top process. So the batch script is that
process itself, with no login shell above it. pbsdsh has a session apart, since it would die of the notice or repeat it.
"""

import getpass
import math
import os
import re
import shlex

import msgspec

from towline.protocol.base import PilotId
from towline.protocol.providers import Listed, PbsConfig, PilotRequest
from towline.site.providers import shell
from towline.site.providers.base import QueueError, QueueRefusal, Site
from towline.site.providers.wall_times import SHRUNK_WALL_S, WallTimes

_JOBS_PER_QSTAT = 500
_JOB_HAS_GONE = ("Unknown Job Id", "Job has finished")
_JOB_NUMBER = re.compile(r"(?<!\S)\d+")  # commands differ in how much of the server's name they add
_HOPELESS = ("Can Never Run", "job held, too many failed attempts")
_MEETS_A_BOUNDARY = re.compile(r"dedicated time boundary|would cross into|will cross into", re.I)


class _Resources(msgspec.Struct):
    nodect: int | str = 0
    walltime: str = ""


class _Job(msgspec.Struct):
    name: str | int | float = msgspec.field(name="Job_Name")  # qstat writes a name of digits as a number
    state: str = msgspec.field(name="job_state")
    asked: _Resources = msgspec.field(name="Resource_List", default_factory=_Resources)
    used: _Resources = msgspec.field(name="resources_used", default_factory=_Resources)
    comment: str | int | float = ""


class _Report(msgspec.Struct):
    jobs: dict[str, _Job] = msgspec.field(name="Jobs", default_factory=dict)


def _read(text: str) -> dict[str, _Job]:
    return msgspec.json.decode(text.strip() or "{}", type=_Report).jobs


class PbsProvider:
    def __init__(self, site: Site, config: PbsConfig) -> None:
        self._site, self._config, self._files = site, config, shell.PilotFiles(site)
        self._env = os.environ | {"QSCACHE_BYPASS": "true"} | config.env  # a cached qstat denies new jobs
        # qsub alone follows a queue such as workq@other to its server. The other commands must be sent there.
        queue = shell.option(config.options, "q") or config.queue or ""
        self._at_server = "".join(queue.partition("@")[1:])
        self._submitted: dict[PilotId, int] = {}  # each pilot's node count, until the pilot has ended
        self._foreign: set[str] = set()  # the account's other jobs, which need not be asked about again
        self._wall_times = WallTimes()
        self._to_shrink: dict[str, str] = {}  # by job: the wall time that it has asked for
        self._shrunk: set[str] = set()

    async def submit(self, request: PilotRequest) -> None:
        # pbsdsh gives each task a fresh environment, so every node runs the set-up lines itself.
        script = self._files.write_script(request.id, shell.node_script(self._site, self._config, request.id))
        task = f'setsid pbsdsh -n "$n" -- {shlex.quote(str(script))} "$n"'
        start = f"for ((n = 0; n < {request.nodes}; n++)); do {task} & done"
        batch = self._files.write_script(request.id, shell.batch_script(self._site, start), shell.BATCH_SCRIPT)

        async def send(sized: PilotRequest) -> None:
            (await shell.run(["qsub", *self._options(sized), "--", str(batch)], self._env)).check_submission()

        try:
            await self._wall_times.submit(request, send)
        except QueueRefusal:
            self._files.remove_script(request.id)
            raise
        self._submitted[request.id] = request.nodes

    def _options(self, request: PilotRequest) -> list[str]:
        site, config = self._site.config, self._config
        memory = f"mem={site.memory_per_node_bytes >> 20}mb" if site.memory_per_node_bytes else ""
        chunk = ":".join(
            filter(None, (f"{request.nodes}:ncpus={site.slots_per_node}:mpiprocs=1", memory, config.chunk))
        )
        options = ["-l", f"select={chunk}", "-l", "place=scatter", "-S", "/bin/bash", "-m", "n"]
        options += ["-j", "oe", "-o", str(self._files.log(request.id))]
        if request.wall_s:
            minutes, seconds = divmod(math.ceil(request.wall_s), 60)
            options += ["-l", f"walltime={minutes // 60:02}:{minutes % 60:02}:{seconds:02}"]
        options += ["-A", config.account] if config.account else []
        options += ["-q", config.queue] if config.queue else []
        return [*options, *config.options, "-r", "n", "-N", self._site.queue_name(request.id)]

    async def poll(self) -> list[Listed]:
        # By default PBS delivers a job's output only once the job has ended.
        have_ended = [id for id in self._submitted if self._files.has_log(id)]
        own = await self._select()
        self._foreign &= set(own)
        ids, listing = [id for id in own if id not in self._foreign], []
        for start in range(0, len(ids), _JOBS_PER_QSTAT):
            listing += await self._describe(ids[start : start + _JOBS_PER_QSTAT])
        for id in set(self._submitted).difference(listed.id for listed in listing):
            is_there = await self._select("-N", self._site.queue_name(id))
            if not (nodes := self._submitted.get(id)):
                continue
            if is_there:
                listing.append(Listed(id=id, state="queued", nodes=nodes, detail="qstat does not describe it"))
            elif id in have_ended:
                del self._submitted[id]
                listing.append(Listed(id=id, state="ended", nodes=nodes, detail=self._files.last_words(id)))
        self._shrunk &= set(own)
        while self._to_shrink:
            await self._let_shrink(*self._to_shrink.popitem())
        return listing

    async def _let_shrink(self, job: str, wall_time: str) -> None:
        """Lets PBS fit the pilot in before a dedicated time. Where the centre allows no such edit, the pilot waits."""
        if job not in self._shrunk and (shell.parse_clock_s(wall_time) or 0) > SHRUNK_WALL_S:
            self._shrunk.add(job)
            span = f"min_walltime={SHRUNK_WALL_S},max_walltime={wall_time}"
            await shell.run(["qalter", "-l", span, *self._addressed([job])], self._env)

    async def _select(self, *options: str) -> list[str]:
        where = ["-q", self._at_server] if self._at_server else []
        return (await shell.run(["qselect", "-u", getpass.getuser(), *where, *options], self._env)).check().split()

    def _addressed(self, ids: list[str]) -> list[str]:
        return [id if "@" in id else id + self._at_server for id in ids]

    async def _describe(self, ids: list[str]) -> list[Listed]:
        done = await shell.run(["qstat", "-f", "-F", "json", *self._addressed(ids)], self._env)
        _check_but_for_gone_jobs(done)
        try:
            listing = self.parse(done.stdout)
        except (msgspec.DecodeError, RecursionError) as error:
            # qstat does not escape all that a job's environment may hold, and one such job spoils the whole reply.
            if len(ids) > 1:
                return await self._describe(ids[: len(ids) // 2]) + await self._describe(ids[len(ids) // 2 :])
            if self._site.name_prefix in done.stdout or '"Job_Name"' not in done.stdout:
                return await self._describe_plainly(ids[0], error)
            self._foreign.add(ids[0])
            return []
        # Some releases of OpenPBS describe only the first job that is named.
        answered = set(_JOB_NUMBER.findall(f"{' '.join(_read(done.stdout))} {done.stderr}"))
        for id in ids if len(ids) > 1 else ():
            if answered.isdisjoint(_JOB_NUMBER.findall(id)):
                listing += await self._describe([id])
        return listing

    async def _describe_plainly(self, id: str, error: Exception) -> list[Listed]:
        """A server may add -V to every qsub, so a pilot too can have such variables."""
        done = await shell.run(["qstat", "-f", *self._addressed([id])], self._env)
        _check_but_for_gone_jobs(done)
        if done.stderr.strip() and not done.stdout.strip():
            return []
        fields = dict(reversed(re.findall(r"(?m)^    ([\w.]+) = (.*)", done.stdout.replace("\n\t", ""))))
        if not fields.keys() >= {"Job_Name", "job_state"}:
            raise QueueError(f"cannot read what qstat says of job {id}: {error}")
        job = _Job(name=fields["Job_Name"], state=fields["job_state"], comment=fields.get("comment", ""))
        job.asked = _Resources(fields.get("Resource_List.nodect", ""), fields.get("Resource_List.walltime", ""))
        job.used = _Resources(walltime=fields.get("resources_used.walltime", ""))
        return self._listed({id: job})

    def parse(self, text: str) -> list[Listed]:
        return self._listed(_read(text))

    def _listed(self, jobs: dict[str, _Job]) -> list[Listed]:
        listing = []
        for job_id, job in jobs.items():
            if (id := self._site.pilot_named(str(job.name))) is None:
                self._foreign.add(job_id)
                continue
            if not (nodes := shell.parse_count(str(job.asked.nodect))):
                raise QueueError(f"qstat gives no node count for job {job_id}")
            listed = Listed(id=id, state="queued", nodes=nodes)
            if job.state in ("R", "E"):
                listed.state = "running"
                if (wall_s := shell.parse_clock_s(job.asked.walltime)) is not None:
                    listed.ends_in_s = wall_s - (shell.parse_clock_s(job.used.walltime) or 0.0)
            elif job.state in ("S", "U"):  # PBS preempts by suspending first, and may resume hours later
                listed.state, listed.end, listed.detail = "ended", "preempted", "PBS has suspended it"
            elif job.state in ("F", "X"):
                listed.state, listed.detail = "ended", "PBS says that it has finished"
            elif str(job.comment).startswith(_HOPELESS):
                listed.state, listed.end, listed.detail = "ended", "refused", f"PBS says: {str(job.comment)[:200]}"
            else:
                listed.is_held = job.state == "H"
                listed.detail = str(job.comment)[:200] or "PBS holds it" * listed.is_held
                if _MEETS_A_BOUNDARY.search(listed.detail):
                    self._to_shrink[job_id] = job.asked.walltime
            listing.append(listed)
        return listing

    async def cancel(self, pilot: PilotId) -> None:
        if ids := await self._select("-N", self._site.queue_name(pilot)):
            _check_but_for_gone_jobs(await shell.run(["qdel", *self._addressed(ids)], self._env))
        self._files.remove_script(pilot)
        self._submitted.pop(pilot, None)


def _check_but_for_gone_jobs(done: shell.Finished) -> None:
    """Ignores complaints about unknown jobs, since a job may end between two commands."""
    lines = done.stderr.strip().splitlines()
    if not lines or not all(any(words in line for words in _JOB_HAS_GONE) for line in lines):
        done.check()
