"""The last check: an MPI job on two nodes of a real pilot, which must be checkpointed and give the right answer.

It gives no estimate of its time, so its pilot asks for the site's whole wall limit.
"""

import json
import shlex
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.client import Client, Job, JobStatus
from towline.doctor.finding import Finding
from towline.host.home import Home
from towline.protocol.api import SiteStatus
from towline.protocol.jobs import ENDED
from towline.protocol.networks import NO_FAST_NETWORK, TCP
from towline.protocol.providers import ScriptSettings
from towline.protocol.site import FENCE_REMEDY, NodeInfo

_HALO = Path(__file__).parent.parent / "lab" / "halo.py"
_SHAPE = {"id": "halo", "run_s": 8, "step_ms": 50, "state_bytes_per_rank": 1e6, "sent_bytes_per_rank_step": 1e5}
_SCRIPT = """#!/bin/sh
uname -r
read -r PYTHONS <interpreters
IFS=:; for each in $PYTHONS; do
    command -v "$each" >/dev/null && exec "$each" -S halo.py {shape}
done
echo "this node has none of $PYTHONS" >&2; exit 1
"""
_RUN_WITHIN_S = 120.0
_LITTLE_MEMORY_BYTES = 500_000_000  # for each rank


def run_trials(home: Home, sites: Sequence[str], wait_s: float) -> Iterator[Finding]:
    """Tries all sites at the same time, since each may have a long queue."""
    with Client(home.path) as client:
        lasting_s = home.deployment.timing.lasting_problem_s
        limits_s = dict.fromkeys(sites, time.monotonic() + wait_s)
        well_at_s = dict.fromkeys(sites, time.monotonic())
        old_pilots = {pilot.id for pilot in client.pilots(include_ended=True) if pilot.state == "ended"}
        started: set[str] = set()
        ids: list[str] = []
        try:
            for site in sites:
                ids.append(_submit(client, site))
            jobs = dict(zip(sites, ids, strict=True))
            while jobs:
                time.sleep(0.25)
                failing = _sites_that_failed_a_pilot(client, old_pilots)  # first, so that `problems` say why
                problems = {status.name: status.problem for status in client.sites()}
                for site, status in zip(list(jobs), client.jobs(list(jobs.values())), strict=True):
                    if status.incarnations and site not in started:
                        started.add(site)
                        limits_s[site] = time.monotonic() + _RUN_WITHIN_S
                    is_refused = False
                    if site in started or not problems[site]:
                        well_at_s[site] = time.monotonic()
                    else:
                        is_lasting = time.monotonic() > well_at_s[site] + lasting_s
                        is_refused = is_lasting or FENCE_REMEDY in str(problems[site]) or site in failing
                    if status.state in ENDED or is_refused or time.monotonic() > limits_s[site]:
                        del jobs[site]
                        if status.state == "completed":
                            kernel = b"".join(client.logs(status.id)).decode(errors="replace").split()[0]
                            yield from _judge_success(client, site, status, kernel)
                        else:
                            yield _judge_failure(client, site, status, problems[site])
        finally:
            if ids:
                client.cancel(ids, by_id=True)
                client.remove([job.id for job in client.wait(ids, _RUN_WITHIN_S)], by_id=True)


def _sites_that_failed_a_pilot(client: Client, old_pilots: set[str]) -> set[str]:
    pilots = (pilot for pilot in client.pilots(include_ended=True) if pilot.id not in old_pilots)
    ended = (pilot for pilot in pilots if pilot.state == "ended" and pilot.started_at is None)
    return {pilot.site for pilot in ended if pilot.end in ("refused", "lost")}


def _submit(client: Client, site: str) -> str:
    config = client.home.deployment.sites[site]
    own = [config.provider.python] if isinstance(config.provider, ScriptSettings) and config.provider.python else []
    script = _SCRIPT.format(shape=shlex.quote(json.dumps(_SHAPE)))
    ranks = config.slots_per_node + 1 if config.node_limit > 1 else min(2, config.slots_per_node)
    with tempfile.TemporaryDirectory() as directory:
        shutil.copyfile(_HALO, Path(directory, "halo.py"))
        Path(directory, "trial").write_text(script)
        Path(directory, "trial").chmod(0o755)
        job = Job(command=["./trial"], ranks=ranks, name="doctor", input=directory, sites=[site])
        job.checkpoint_every, job.software = "1s", "site"
        # If the script or a variable named these interpreters, their mpi4py would choose the job's MPI.
        Path(directory, "interpreters").write_text(":".join([*own, sys.executable, "python3"]) + "\n")
        return client.submit(job)[0]


def _judge_success(client: Client, site: str, status: JobStatus, kernel: str) -> Iterator[Finding]:
    yield Finding(
        site, "test pilot", "ok", f"an MPI job of {status.ranks} ranks gave the right answer (Linux {kernel})"
    )
    pilots = [pilot for pilot in client.pilots(include_ended=True) if pilot.site == site]
    if infos := [pilot.first_node for pilot in pilots if pilot.first_node and pilot.first_node.cores]:
        yield from _judge_node(site, infos[-1])
        yield _judge_network(client.home, site, infos[-1], client.sites())
        yield _judge_fence(client.home, site, infos[-1])
    if status.checkpoints:
        text = f"its ranks were imaged, and the checkpoint counted at {' and '.join(status.checkpoints[-1].sites)}"
        yield Finding(site, "checkpoint", "ok", text)
    else:
        story = "; ".join(line.text for line in client.story(status.id)[-4:])
        remedy = "the compute nodes must reach the site's store, and it must reach another site's"
        yield Finding(site, "checkpoint", "fail", f"none counted: {story}", remedy)


def _judge_node(site: str, node: NodeInfo) -> Iterator[Finding]:
    host = node.endpoint.address.rpartition(":")[0]
    text = f"a pilot's node has {node.cores} cores and {node.memory_bytes / 1e9:.1f} GB, and talks from {host}"
    if node.fast_address:
        text += f" (to other nodes from {node.fast_address.rpartition(':')[0]}, where they answer)"
    if node.cores < node.slots and not node.endpoint.address.startswith("unix:"):
        yield Finding(site, "node", "warn", f"{text}, so {node.slots} ranks would share cores", "lower slots_per_node")
    elif node.memory_bytes < _LITTLE_MEMORY_BYTES * node.slots:
        remedy = "ask the queue for more: set memory_per_node_bytes, or the provider's `options`"
        yield Finding(site, "node", "warn", f"{text}: under 0.5 GB a rank", remedy)
    else:
        yield Finding(site, "node", "ok", text)
    if node.works_in_memory:
        remedy = "set node_path to a node's own disk, or to scratch space"
        yield Finding(site, "node_path", "warn", "it is RAM there, so a job's files take its ranks' memory", remedy)


def _judge_network(home: Home, site: str, node: NodeInfo, statuses: list[SiteStatus]) -> Finding:
    text = next(each.network for each in statuses if each.name == site)
    is_wanted = home.deployment.sites[site].network != TCP and node.why_network != NO_FAST_NETWORK
    if is_wanted and text.startswith(f"{TCP}:"):
        remedy = f"load the centre's libfabric in the provider's `setup` lines, or set network = \"{TCP}\""
        return Finding(site, "network", "warn", text, remedy if node.network == TCP else "have the centre check it")
    return Finding(site, "network", "ok", text)


def _judge_fence(home: Home, site: str, node: NodeInfo) -> Finding:
    """For a node that has run the test job."""
    if home.deployment.users_trust_each_other:
        return Finding(site, "fence", "skip", "users_trust_each_other is set, so a job can read other users' data")
    if node.why_no_fence:
        text = f"its nodes cannot make one ({node.why_no_fence}), so they take no job once there is a second user"
        return Finding(site, "fence", "warn" if len(home.people()) > 1 else "skip", text, FENCE_REMEDY)
    return Finding(site, "fence", "ok", "its nodes can keep one user's job from another's data")


def _judge_failure(client: Client, site: str, status: JobStatus, problem: str | None) -> Finding:
    if problem and FENCE_REMEDY in problem:
        return Finding(site, "fence", "fail", problem.replace(f": {FENCE_REMEDY}", ""), FENCE_REMEDY)
    if problem and not status.incarnations:
        if "could not be submitted" in problem or "never start" in problem:
            config = client.home.deployment.sites[site]
            remedy = (
                f"the queue must allow the provider's account and partition, slots_per_node = {config.slots_per_node}"
                + (f" and wall_limit_s = {config.wall_limit_s:g}" if config.wall_limit_s else "")
                + f". After an edit: `towline export`, copy, then `towline down` and `towline up` at {site}"
            )
        else:
            remedy = f"read logs/pilots-{site} in the site's home; nodes must see that home and reach the agent"
        return Finding(site, "test pilot", "fail", problem, remedy)
    if status.state == "queued" and not status.incarnations:
        remedy = "the queue may just be busy: try a longer --wait, and see `towline pilots`"
        return Finding(site, "test pilot", "warn", f"none started in time: {client.why(status.id)}", remedy)
    remedy = f"read logs/pilots-{site} in the site's home"
    return Finding(site, "test pilot", "fail", f"the job is {status.state}: {status.reason or 'it is stuck'}", remedy)
