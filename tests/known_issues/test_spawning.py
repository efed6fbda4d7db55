import time

from tests.known_issues.runner import known_issue
from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.scenario import compile_into
from towline.client import Client, Job


@known_issue("spawned-process-hangs-after-a-move", is_race=True)
def test_a_job_that_spawns_all_the_time_goes_on_at_a_new_site(tmp_path):
    sites = [site(name, node_limit=1, slots_per_node=1, wall_limit_s=3600) for name in ("kestrel", "marlin", "pool")]
    job = Job(command=compile_into(tmp_path / "in", "mpicc.mpich", "farm.c"), ranks=2, input=str(tmp_path / "in"))
    job.env, job.checkpoint_every = {"HURRY": "."}, "1s"
    with running_lab(tmp_path / "lab", trace(*sites), coordinators=1) as lab, Client(lab.home) as client:
        [id] = client.submit(job)
        lab.towline("drain", wait_until(lambda: client.status(id).lead).site)
        give_up_s = time.monotonic() + 200
        while client.status(id).state != "completed" and time.monotonic() < give_up_s:
            time.sleep(0.2)
        return client.status(id).state == "completed"
