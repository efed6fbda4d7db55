"""A node on which proxies fail at birth is left out of new pilots, and tried again later."""

from tests.site.test_slurm import directory  # noqa: F401
from tests.support.halo import halo_job
from tests.support.lab import wait_until
from tests.support.slurm import deploy, needs_slurm, slurm_clusters
from towline.client import Client
from towline.protocol.providers import PilotRequest, SlurmConfig
from towline.site.providers import open_provider, shell
from towline.site.providers.base import Site


async def test_the_users_exclusions_stay_and_a_pilot_that_needs_the_node_gets_it(describe, monkeypatch):
    home = describe(SlurmConfig(options=["--exclude=gpu[1-4]"]))
    site, exclusions = Site(home, "here"), []

    async def run(command, *_):
        if command[0] == "squeue":
            return shell.Finished("squeue", 0, f"{site.queue_name('p')}|RUNNING|3|9:00|None\n", "")
        if command == ["scontrol", "show", "hostnames", "n[0,2]"]:
            return shell.Finished("scontrol", 0, "n0\nn2\n", "")
        if command[:3] == ["scontrol", "show", "hostnames"]:
            return shell.Finished("scontrol", 0, command[3], "")
        if command == ["scontrol", "show", "config"]:
            return shell.Finished("scontrol", 0, "SlurmctldParameters = rl_enable,rl_refill_period=30\n", "")
        exclusions.append([word for word in command if word.startswith("--exclude")][-1])
        if "--nodes=4" in command and "n0" in exclusions[-1]:
            return shell.Finished("sbatch", 1, "", "sbatch: error: Requested node configuration is not available")
        return shell.Finished("sbatch", 0, "", "")

    monkeypatch.setattr(shell, "run", run)
    provider, files = open_provider(home, "here"), shell.PilotFiles(site)
    files.prepare()
    files.log("p").write_text("srun: error: n3: task 2: Terminated\n")
    assert (await provider.poll())[0].state == "running"
    assert provider.least_poll_gap_s == 30
    files.log("p").write_text("srun: error: n0: task 0: Exited with exit code 1\n")
    assert [(each.state, each.failed_hosts) for each in await provider.poll()] == [("running", ["n0"])]
    files.log("p").write_text("towline: read-only\nsrun: error: n[0,2]: tasks 0-1: Exited with exit code 1\n")
    for _ in range(2):
        [listed] = await provider.poll()
        assert listed.end == "lost" and "failed on n[0,2]" in listed.detail and "read-only" in listed.detail
        assert listed.failed_hosts == ["n0", "n2"]
    for nodes in (2, 4):
        await provider.submit(PilotRequest(id="q", nodes=nodes, exclude=listed.failed_hosts))
    assert exclusions == ["--exclude=gpu[1-4],n0,n2"] * 2 + ["--exclude=gpu[1-4]"]


@needs_slurm
def test_a_job_gets_the_sound_nodes_beside_slurms_first_choice(directory):  # noqa: F811
    with slurm_clusters(directory, ["east"], nodes=3) as clusters:
        (directory / "disks").mkdir()
        (directory / "disks" / "n0").touch()  # no directory can be made in it
        config = clusters["east"].site_config()
        config.node_path, config.node_limit = f"{directory}/disks/$SLURMD_NODENAME", 2
        config.max_nodes_per_pilot = 2
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=4, run_s=1)
            ids = client.submit(job)
            wait_until(lambda: "failed on n0" in (client.sites()[0].problem or ""), 100, "the node's name")
            assert list(client.sites()[0].sick_nodes) == ["n0"]
            (status,) = client.wait(ids, 200)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)


@needs_slurm
def test_a_pilot_starts_without_the_node_on_which_its_proxy_cannot(directory):  # noqa: F811
    with slurm_clusters(directory, ["east"], nodes=3) as clusters:
        (directory / "disks").mkdir()
        (directory / "disks" / "n2").touch()
        config = clusters["east"].site_config()
        config.node_path, config.max_pilots = f"{directory}/disks/$SLURMD_NODENAME", 1
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=2, run_s=1, hold=(hold := directory / "gate/hold"))
            job.array = "1-3"
            ids = client.submit(job)
            wait_until(lambda: any("has lost 1 of its 3" in each.reason for each in client.pilots()), 120, "the start")
            wait_until(lambda: "n2" in client.sites()[0].sick_nodes, 120, "the node's name")
            hold.unlink()
            for status in client.wait(ids, 200):
                assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)
