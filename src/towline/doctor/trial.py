"""The last check: a small MPI job on a real pilot, which must start, be checkpointed and give the right answer."""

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
from towline.protocol.jobs import ENDED
from towline.protocol.providers import ScriptSettings

_HALO = Path(__file__).parent.parent / "lab" / "halo.py"
_SHAPE = {"id": "halo", "run_s": 8, "step_ms": 50, "state_bytes_per_rank": 1e6, "sent_bytes_per_rank_step": 1e5}
_SCRIPT = """#!/bin/sh
echo "$(uname -n) $(uname -r) $(getconf _NPROCESSORS_ONLN)"
for python in {pythons}; do
    command -v "$python" >/dev/null && exec "$python" -S halo.py {shape}
done
echo "this node has none of" {pythons} >&2; exit 1
"""
_RUN_WITHIN_S = 120.0


def run_trials(home: Home, sites: Sequence[str], wait_s: float) -> Iterator[Finding]:
    """All sites at once, since each may have a long queue."""
    with Client(home.path) as client:
        jobs = {site: _submit(client, site) for site in sites}
        limits_s = dict.fromkeys(sites, time.monotonic() + wait_s)
        started, ids = set(), list(jobs.values())
        old_problems = {status.name: status.problem for status in client.sites()}
        try:
            while jobs:
                time.sleep(0.25)
                problems = {status.name: status.problem for status in client.sites()}
                for site, status in zip(list(jobs), client.jobs(list(jobs.values())), strict=True):
                    if status.incarnations and site not in started:
                        started.add(site)
                        limits_s[site] = time.monotonic() + _RUN_WITHIN_S
                    new_problem = site not in started and problems[site] not in (None, old_problems[site])
                    if status.state in ENDED or new_problem or time.monotonic() > limits_s[site]:
                        del jobs[site]
                        yield from _judge(client, site, status, problems[site])
        finally:
            client.cancel(ids)
            client.remove([job.id for job in client.wait(ids, _RUN_WITHIN_S)])


def _submit(client: Client, site: str) -> str:
    config = client.home.deployment.sites[site]
    own = [config.provider.python] if isinstance(config.provider, ScriptSettings) and config.provider.python else []
    script = _SCRIPT.format(
        pythons=shlex.join([*own, sys.executable, "python3"]), shape=shlex.quote(json.dumps(_SHAPE))
    )
    ranks = min(2, config.slots_per_node * config.node_limit)
    with tempfile.TemporaryDirectory() as directory:
        shutil.copyfile(_HALO, Path(directory, "halo.py"))
        Path(directory, "trial").write_text(script)
        Path(directory, "trial").chmod(0o755)
        job = Job(command=["./trial"], ranks=ranks, name="doctor", input=directory, sites=[site])
        job.time, job.checkpoint_every = "1m", "1s"
        return client.submit(job)[0]


def _judge(client: Client, site: str, status: JobStatus, problem: str | None) -> Iterator[Finding]:
    if status.state == "completed":
        host, kernel, cores = b"".join(client.logs(status.id)).decode(errors="replace").split()[:3]
        yield Finding(site, "test pilot", "ok", f"an MPI job ran rightly on {host} (Linux {kernel}, {cores} cores)")
        if int(cores) < (slots := client.home.deployment.sites[site].slots_per_node):
            yield Finding(site, "cores", "warn", f"{slots} ranks would share {cores} cores", "lower slots_per_node")
        if status.checkpoints:
            text = f"its ranks were imaged, and the checkpoint counted at {' and '.join(status.checkpoints[-1].sites)}"
            yield Finding(site, "checkpoint", "ok", text)
        else:
            story = "; ".join(line.text for line in client.story(status.id)[-4:])
            remedy = "the compute nodes must reach the site's store, and it must reach another site's"
            yield Finding(site, "checkpoint", "fail", f"none counted: {story}", remedy)
    elif problem and not status.incarnations:
        remedy = f"check the provider's settings and logs/pilots-{site}; nodes must see the home and reach the agent"
        yield Finding(site, "test pilot", "fail", problem, remedy)
    elif status.state == "queued" and not status.incarnations:
        remedy = "the queue may just be busy: try a longer --wait, and see `towline pilots`"
        yield Finding(site, "test pilot", "warn", f"none started in time: {client.why(status.id)}", remedy)
    else:
        remedy = f"read logs/pilots-{site} in the site's home"
        yield Finding(
            site, "test pilot", "fail", f"the job is {status.state}: {status.reason or 'it is stuck'}", remedy
        )
