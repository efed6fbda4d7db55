"""Pilots as Slurm jobs. One `squeue` covers them all, and they are cancelled by name.

By default Slurm accepts a job that can never start, and keeps it pending. One that is too long is shortened where it
stands in the queue. Any other is reported as refused, with Slurm's reason.

The nodes on which a pilot's proxy fails at birth are reported by name. The pilot is lost unless most are left.
"""

import asyncio
import contextlib
import logging
import math
import os
import re
import shlex
from typing import Literal

from towline.host.clock import now_s
from towline.protocol.base import PilotId
from towline.protocol.providers import Listed, PilotRequest, SlurmConfig
from towline.protocol.site import LimitsCheck
from towline.site.providers import shell
from towline.site.providers.base import QueueError, QueueRefusal, Site
from towline.site.providers.slurm_groups import nodes_within_group_limits
from towline.site.providers.slurm_limits import Limits, compare, read_limits, seconds_per_call
from towline.site.providers.wall_times import SHORTEST_WALL_S, SHRUNK_WALL_S, WallTimes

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
_HOPELESS = re.compile(
    r"Partition(Config|TimeLimit|NodeLimit)|(QOS|Assoc)M\w*Per(Job|JobLimit|Node)"
    r"|BadConstraints|Invalid(Account|QOS)|(Account|QOS)NotAllowed|QOSMin\w+"
    r"|Reservation(Invalid|Deleted| .* was deleted)"
)
_MEETS_A_RESERVATION = re.compile(r".*Reserved for maintenance.*|Reservation")
_BEYOND_THE_ALLOCATION = re.compile(
    r"(QOS|Assoc)Grp(\w*Minutes|Wall)(Limit)?"
)  # what is left of it, or may run at once
_OF_ONE_PARTITION = re.compile(r"Partition\w+|BadConstraints|(Account|QOS)NotAllowed")
_TOO_SMALL = re.compile(r"QOSMin(Node|Cpu)\w*")
_USER_LIMIT = re.compile(r"QOSMax\w+PerUser(Limit)?")
_OF_SIZE = r"(Node|Cpu|Mem(ory)?|Billing|GRES)"
_GROUP_LIMIT = re.compile(rf"(QOS|Assoc)Grp{_OF_SIZE}(Limit)?")
# In a refusal by `sbatch`, which judges a job by itself, whatever else runs.
_TOO_WIDE = re.compile(rf"((QOS|Assoc)?Max{_OF_SIZE}(Minutes)?Per(Job|User|Account)(Limit)?|{_GROUP_LIMIT.pattern})\b")
_FAILED_TASKS = re.compile(r"^srun: error: ([\w.,\[\]-]+): tasks? [\d,-]+: Exited with exit code \d+$", re.MULTILINE)
_BIRTH_S = 300.0  # for so long after its start, a pilot's output is searched for those
_STALE_REASON_S = 90.0  # a reason may outlast its cause until Slurm's next full pass
_LIMIT_LASTS_S = 3600.0
_ALLOCATION_LASTS_S = 3600.0  # other jobs end, and allocations are renewed
# `--mem=0` grants all that Slurm counts on a node. Where it counts none, that is 1 MB.
_LEAST_NODE_MEMORY = r"""$(scontrol --all -o show node "$SLURM_JOB_NODELIST" | tr ' ' '\n' | awk -F= '
$1 == "RealMemory" { mb[++n] = $2 }  $1 == "MemSpecLimit" { mb[n] -= $2 }
END { for (i in mb) if (!least || mb[i] < least) least = mb[i]; print (least > 1 ? least : 0) }')"""
_NEW_REASON_WITHIN_S = 150.0  # Slurm looks at a pending job again every minute or two
# A user's own defaults for these commands could hide pilots, submit a pilot as an array, or wait for ever.
_PERSONAL = ("SQUEUE_", "SCANCEL_", "SINFO_", "SCONTROL_", "SRUN_", "SBATCH_WAIT", "SBATCH_ARRAY", "SBATCH_CLUSTERS")
_OF_THE_CLUSTER = ("SLURM_CONF", "SLURM_CLUSTERS", "SLURM_JWT")

log = logging.getLogger(__name__)


def environment(config: SlurmConfig) -> dict[str, str]:
    """The environment of the queue's commands. A daemon inside a job must not pass that job's size to its pilots."""
    is_in_a_job = "SLURM_JOB_ID" in os.environ
    env = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(_PERSONAL)
        and not (is_in_a_job and name.startswith("SLURM") and not name.startswith(_OF_THE_CLUSTER))
    }
    if clusters := shell.option(config.options, "M", "clusters") or os.environ.get("SBATCH_CLUSTERS"):
        env["SLURM_CLUSTERS"] = clusters  # which, unlike an option of sbatch, reaches every command
    return env | config.env


async def limits(config: SlurmConfig) -> Limits:
    env = environment(config)
    partition = shell.option(config.options, "p", "partition") or config.partition or env.get("SBATCH_PARTITION")
    return await read_limits(
        env, partition, shell.option(config.options, "q", "qos") or config.qos or env.get("SBATCH_QOS")
    )


def _never_starts(listed: Listed) -> str:
    text = f"Slurm can never start it: {listed.detail}"
    if listed.most_nodes:
        text += f" (it may have {listed.most_nodes} nodes)"
    if listed.least_nodes:
        text += f" (it needs {listed.least_nodes} nodes, which `max_nodes_per_pilot` must allow)"
    return text


class SlurmProvider:
    def __init__(self, site: Site, config: SlurmConfig) -> None:
        self._site, self._config, self._files = site, config, shell.PilotFiles(site)
        self._env = environment(config)
        self._wall_times = WallTimes()
        self._over_limit_since_s: dict[PilotId, float] = {}
        self._shortened_at_s: dict[PilotId, float] = {}
        self._groups_fit_at_s = self._limit_read_at_s = -math.inf
        self.least_poll_gap_s = 0.0
        self._born_at_s: dict[PilotId, float] = {}  # when each was first seen to have started
        self._stillborn: dict[PilotId, tuple[str, list[str]]] = {}  # what happened, and on which nodes

    async def check_limits(self) -> LimitsCheck:
        try:
            async with asyncio.timeout(self._config.timeout_s):
                check = compare(self._site.config, self._config, found := await limits(self._config))
                return check if check.verdict != "ok" else await self._try_a_pilot(found.least_nodes) or check
        except (QueueError, OSError) as error:
            text = str(error) or "Slurm did not answer in time"
            return LimitsCheck(verdict="warn", text=text, remedy="check `partition`")

    async def _try_a_pilot(self, nodes: int) -> LimitsCheck | None:
        """Slurm applies all of the centre's rules, and queues nothing. None if it would take the pilot."""
        request = PilotRequest(
            id="test-only", nodes=nodes, wall_s=min(self._site.config.wall_limit_s or math.inf, SHRUNK_WALL_S)
        )
        command = ["sbatch", "--test-only", *self._options(request), "--job-name=towline-test-only", "--wrap=true"]
        done = await shell.run(command, self._env)
        text = f"Slurm would refuse a pilot: {' '.join(done.stderr.split())[:300]}"
        remedy = "check `slots_per_node`, `memory_per_node_bytes`, and the provider's settings"
        return LimitsCheck(verdict="warn", text=text, remedy=remedy) if done.status else None

    async def submit(self, request: PilotRequest) -> None:
        self._files.prepare()
        try:
            await self._wall_times.submit(request, self._send)
        except QueueRefusal as refusal:
            if _TOO_WIDE.search(str(refusal)):
                refusal.most_nodes = request.nodes // 2 or None
            elif _TOO_SMALL.search(str(refusal)):
                refusal.least_nodes = self._wider_than(request.nodes)
            elif "Node count specification invalid" in str(refusal):  # where Slurm enforces a partition's limits
                with contextlib.suppress(QueueError):
                    found = await limits(self._config)
                    refusal.most_nodes = found.nodes_per_job if found.nodes_per_job < request.nodes else None
                    refusal.least_nodes = found.least_nodes if found.least_nodes > request.nodes else None
            raise

    def _wider_than(self, nodes: int) -> int:
        return max(min(2 * nodes, self._site.config.max_nodes_per_pilot), nodes + 1)

    async def _send(self, request: PilotRequest) -> None:
        async def send(*more: str) -> None:
            command = ["sbatch", *self._options(request), *more]
            (await shell.run(command, self._env, self._script(request))).check_submission()

        if request.exclude:
            users_own = shell.option(self._config.options, "x", "exclude") or self._env.get("SBATCH_EXCLUDE")
            with contextlib.suppress(QueueRefusal):  # perhaps too few nodes are left, and the fault is not theirs
                return await send(f"--exclude={','.join(filter(None, (users_own, *request.exclude)))}")
        await send()

    def _options(self, request: PilotRequest) -> list[str]:
        site, config = self._site.config, self._config
        # A later option overrides the same one, but Slurm refuses those that exclude each other.
        given = {each.partition("=")[0] for each in " ".join(config.options).split()}
        memory_bytes = given.isdisjoint(("--mem-per-cpu", "--mem-per-gpu")) and site.memory_per_node_bytes
        options = {
            "nodes": request.nodes,
            "ntasks-per-node": 1,
            "cpus-per-task": "--cpus-per-gpu" not in given and site.slots_per_node,
            "threads-per-core": 1,  # or Slurm counts hardware threads, and gives half the cores
            "mem": memory_bytes and f"{memory_bytes >> 20}M",
            "time": request.wall_s and math.ceil(request.wall_s / 60),
            "signal": site.notice_s
            and config.notice_signal == "USR1"
            and "USR1@1",  # sent on preemption too, where the site has that enabled
            "account": config.account,
            "partition": config.partition,
            "qos": config.qos,
            "chdir": self._files.directory,
            "output": self._files.log(request.id).name,
            "export": "ALL",
            "propagate": "NONE",  # or the ranks would get the login node's limits on memory and CPU time
        }
        chosen = [f"--{name}={value}" for name, value in options.items() if value]
        return [
            *chosen,
            "--no-kill",
            *config.options,
            "--no-requeue",
            f"--job-name={self._site.queue_name(request.id)}",
        ]

    def _script(self, request: PilotRequest) -> str:
        proxy = shell.proxy_line(self._site, self._config, request.id, '"$SLURM_NODEID"')
        each_node = f"--nodes={request.nodes} --ntasks={request.nodes} --ntasks-per-node=1"
        cores = f"--cpus-per-task={self._site.config.slots_per_node} --cpu-bind=none --mem=0"  # 0: all the memory
        each_alone = "--no-kill --kill-on-bad-exit=0 --wait=0"  # whatever the centre's defaults: the agent judges that
        command = f"/bin/bash -c {shlex.quote(f'exec {proxy}')}"
        srun = f"srun {each_node} {cores} {each_alone} --mpi=none --export=ALL {command}"
        granted_mb = "${SLURM_MEM_PER_NODE:-$((SLURM_MEM_PER_CPU * SLURM_CPUS_ON_NODE))}"
        wants_all = re.search(r"(^| )--mem[= ]0[KMGT]?( |$)", " ".join(self._config.options))
        start = f"""export TOWLINE_MEMORY_MB={_LEAST_NODE_MEMORY if wants_all else granted_mb}
export TOWLINE_OVER_MEMORY_KILL=$(scontrol show config 2>/dev/null | grep -Ec '[ ,]OverMemoryKill')
unset SLURM_CLUSTERS SLURM_MEM_PER_CPU SLURM_MEM_PER_NODE
export SLURM_OOM_KILL_STEP=0  # the proxy must outlive a rank that runs out of memory, to report it
{srun}"""
        return shell.launcher_script(self._site, start, shell.setup_lines(self._config))

    async def poll(self) -> list[Listed]:
        options = [f"--user={os.getuid()}", "--all", "--states=all", "--noheader", "--noconvert", f"--format={_FORMAT}"]
        listing = self.parse(text := (await shell.run(["squeue", *options], self._env)).check())
        is_idle = not any(f"|{state}|" in text for state in (*_RUNNING, "CONFIGURING", "SUSPENDED"))
        self._over_limit_since_s = {
            each.id: self._over_limit_since_s.get(each.id, now_s())
            for each in listing
            if is_idle and _USER_LIMIT.fullmatch(each.detail)
        }
        await self._look_at_births([each for each in listing if each.state != "queued"])
        for listed in listing:
            # With none of the user's jobs running, the pilot is over that limit by itself.
            is_over_limit = now_s() - self._over_limit_since_s.get(listed.id, math.inf) > _STALE_REASON_S
            causes = (_HOPELESS, _MEETS_A_RESERVATION, _BEYOND_THE_ALLOCATION)
            is_stuck = listed.state == "queued" and (is_over_limit or any(c.fullmatch(listed.detail) for c in causes))
            if listed.detail.endswith(("FAILED", "COMPLETED")):
                listed.detail += f"; {self._files.last_words(listed.id)}"
            elif is_stuck and listed.id not in self._shortened_at_s:
                self._shortened_at_s[listed.id] = now_s()
                try:
                    await self._mend(listed)
                except QueueError as error:
                    log.warning("cannot tell whether pilot %s can ever start: %s", listed.id, error)
        self._shortened_at_s = {
            id: at_s for id, at_s in self._shortened_at_s.items() if at_s > now_s() - _NEW_REASON_WITHIN_S
        }
        await self._refuse_beyond_group_limits(listing)
        await self._learn_limit_on_calls()
        return listing

    async def _learn_limit_on_calls(self) -> None:
        """Polls take half of it at most. The rest is for submissions, and for the pilots' own `srun`."""
        if now_s() > self._limit_read_at_s + _LIMIT_LASTS_S:
            self._limit_read_at_s = now_s()
            with contextlib.suppress(QueueError, OSError):
                async with asyncio.timeout(self._config.timeout_s / 4):
                    config = (await shell.run(["scontrol", "show", "config"], self._env)).check()
                self.least_poll_gap_s = 2 * seconds_per_call(config)

    async def _refuse_beyond_group_limits(self, listing: list[Listed]) -> None:
        """Slurm gives one reason to a pilot that waits for its group's other jobs, and to one that can never fit."""
        waiting = [each for each in listing if each.nodes > 1 and _GROUP_LIMIT.fullmatch(each.detail)]
        if not waiting or now_s() < self._groups_fit_at_s + _NEW_REASON_WITHIN_S:
            return
        self._groups_fit_at_s, widest = now_s(), max(waiting, key=lambda each: each.nodes)
        try:
            most_nodes = await nodes_within_group_limits(self._env, self._site.queue_name(widest.id), widest.nodes)
        except QueueError as error:
            return log.warning("cannot tell whether pilot %s can ever start: %s", widest.id, error)
        # A limit that admits no node at all is how a centre pauses an account.
        for listed in (each for each in waiting if each.nodes > most_nodes > 0):
            listed.state, listed.end, listed.most_nodes = "ended", "refused", most_nodes
            listed.detail = _never_starts(listed)
            self._groups_fit_at_s = -math.inf

    async def _look_at_births(self, started: list[Listed]) -> None:
        """`srun` names the nodes whose tasks have failed, while the pilot's other proxies wait in vain for them."""
        self._born_at_s = {each.id: self._born_at_s.get(each.id, now_s()) for each in started}
        self._stillborn = {id: detail for id, detail in self._stillborn.items() if id in self._born_at_s}
        for listed in started:
            is_young = now_s() < self._born_at_s[listed.id] + _BIRTH_S and listed.end in (None, "lost")
            if is_young and not self._has_failed_at_birth(listed):
                output = await asyncio.to_thread(self._files.beginning, listed.id)
                if nodes := ",".join(_FAILED_TASKS.findall(output)):
                    hosts = (await shell.run(["scontrol", "show", "hostnames", nodes], self._env)).stdout.split()
                    detail = f"its proxy failed on {nodes}; {self._files.last_words(listed.id)}"
                    self._stillborn[listed.id] = detail, hosts
            if self._has_failed_at_birth(listed):
                listed.state, listed.end = "ended", "lost"
            if listed.id in self._stillborn and listed.end in (None, "lost"):
                listed.detail, listed.failed_hosts = self._stillborn[listed.id]

    def _has_failed_at_birth(self, listed: Listed) -> bool:
        return listed.id in self._stillborn and 2 * len(self._stillborn[listed.id][1]) >= listed.nodes

    async def _mend(self, listed: Listed) -> None:
        """Shortens the pilot if that is what it needs, and marks it as refused if no partition will ever take it."""
        own = ["squeue", "--noheader", "--all", f"--user={os.getuid()}", f"--name={self._site.queue_name(listed.id)}"]
        if len(words := (await shell.run([*own, "--format=%i %l %P"], self._env)).check().split()) < 3:
            return  # it has just left the queue
        job, asked_s, names = words[0], shell.parse_clock_s(words[1]) or 0.0, words[2].split(",")
        reason, change = listed.detail, None
        # At first Slurm says PartitionConfig, whichever limit it is. Of several partitions, it speaks of only one.
        has_choice, is_partitions = len(names) > 1, reason.startswith("Partition")
        partitions = [await read_limits(self._env, name) for name in names] if has_choice or is_partitions else []
        walls_s = [
            each.wall_s or math.inf for each in partitions if each.least_nodes <= listed.nodes <= each.nodes_per_job
        ]
        is_local = _OF_ONE_PARTITION.fullmatch(reason) or (
            reason.startswith("QOS") and any(each.has_own_qos for each in partitions)
        )
        if has_choice and is_local and asked_s <= max(walls_s, default=-1):
            return
        walls, can_be_halved = self._wall_times, asked_s >= 2 * SHORTEST_WALL_S
        may_pass = _MEETS_A_RESERVATION.fullmatch(reason) or "RunMinutes" in reason
        if is_partitions:
            walls.note_longest(max(walls_s or [each.wall_s or math.inf for each in partitions]))
            wider = [each.least_nodes for each in partitions if each.least_nodes > listed.nodes]
            if not walls_s and len(wider) == len(partitions):
                listed.least_nodes = min(wider)
            elif not walls_s:
                listed.most_nodes = max(each.nodes_per_job for each in partitions if each.least_nodes <= listed.nodes)
        elif _TOO_SMALL.fullmatch(reason):
            listed.least_nodes = self._wider_than(listed.nodes)
        elif _BEYOND_THE_ALLOCATION.fullmatch(reason):
            if can_be_halved:
                walls.note_longest(asked_s / 2, _ALLOCATION_LASTS_S)
        elif ("MaxWallDuration" in reason or "MinutesPerJob" in reason) and can_be_halved:
            walls.note_longest(asked_s / 2)
        elif ("PerJob" in reason or "PerUser" in reason) and listed.nodes > 1:
            listed.most_nodes = listed.nodes // 2
            if "MinutesPerJob" in reason:  # a narrower pilot may be longer
                walls.forget()
        if _MEETS_A_RESERVATION.fullmatch(reason):  # it passes, so it sets no lasting limit
            change = f"TimeMin={math.ceil(min(asked_s or math.inf, SHRUNK_WALL_S) / 60)}"
        elif asked_s > walls.longest_s and not (listed.most_nodes or listed.least_nodes):
            change = f"TimeLimit={max(1, int(walls.longest_s // 60))}"
        # Some centres allow no edits. The pilot is then refused, and the next request is shorter.
        if change and not (await shell.run(["scontrol", "update", f"JobId={job}", change], self._env)).status:
            is_halved = change.startswith("TimeLimit") and not is_partitions
            if is_halved and (await shell.run([*own, "--format=%r"], self._env)).check().strip() != reason:
                del self._shortened_at_s[listed.id]  # Slurm has dropped the old reason, so the next one is news
        elif not may_pass:
            listed.state, listed.end = "ended", "refused"
            listed.detail = _never_starts(listed)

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
            elif state == "RESV_DEL_HOLD":
                detail = "Slurm can never start it: its reservation has ended"
                listed = Listed(id=id, state="ended", nodes=nodes, end="refused", detail=detail)
            elif state in _RUNNING:
                listed = Listed(id=id, state="running", nodes=nodes, ends_in_s=shell.parse_clock_s(time_left))
            else:
                listed = Listed(id=id, state="queued", nodes=nodes, detail="" if reason == "None" else reason[:200])
                listed.is_held = "held" in reason.lower() or reason.startswith("JobHold")
            listing.append(listed)
        return listing

    async def cancel(self, pilot: PilotId) -> None:
        command = ["scancel", "--quiet", f"--user={os.getuid()}", f"--name={self._site.queue_name(pilot)}"]
        (await shell.run(command, self._env)).check()
