"""Against the real Slurm."""

import json
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.support.command import TOWLINE
from tests.support.halo import halo_job
from tests.support.lab import wait_until
from tests.support.slurm import DEFAULTS, deploy, needs_slurm, slurm_clusters
from towline.client import Client
from towline.host.home import Home

pytestmark = needs_slurm


@pytest.fixture
def directory():
    path = Path(tempfile.mkdtemp())  # Slurm's sockets need a short path
    yield path
    shutil.rmtree(path)


def test_a_job_moves_between_two_clusters_and_a_wider_one_spans_them(directory):
    with slurm_clusters(directory, ["east", "west"]) as clusters:
        home = deploy(directory / "home", clusters)
        with Client(home.path) as client:
            job, expected = halo_job(directory / "input", ranks=4, run_s=2, hold=(hold := directory / "gate/hold"))
            (moved,) = client.submit(job)
            wait_until(lambda: client.status(moved).checkpoints, 120, "a checkpoint")
            first = next(iter(client.status(moved).incarnations[-1].sites))
            clusters[first].run("sbatch", "-N2", "--exclusive", "-p", "high", "-o", "/dev/null", "--wrap", "sleep 600")
            wait_until(lambda: first not in client.status(moved).incarnations[-1].sites, 300, "the move")
            hold.unlink()
            (status,) = client.wait([moved], 300)
            assert (status.state, b"".join(client.logs(moved))) == ("completed", expected)
            assert first not in status.incarnations[-1].sites and status.incarnations[-1].resumed_from
            wait_until(lambda: "PREEMPTED" in clusters[first].jobs().values(), what="the end of the pilot")

            clusters[first].run("scancel", "--name=wrap")
            job, expected = halo_job(directory / "input", ranks=8, run_s=2)
            (status,) = client.wait(client.submit(job), 300)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)
            assert status.incarnations[-1].sites == {"east": 4, "west": 4}

        def live():
            return {"PENDING", "RUNNING"} & {state for each in clusters.values() for state in each.jobs().values()}

        wait_until(lambda: not live(), 120, "idle pilots to be released")


def test_slurms_wall_limit_becomes_the_deadline_and_set_up_lines_reach_the_ranks(directory):
    with slurm_clusters(directory, ["east"]) as clusters:
        tool = directory / "modules" / "greet"
        tool.parent.mkdir()
        tool.write_text("#!/bin/sh\necho from the module\n")
        tool.chmod(0o700)
        config = clusters["east"].site_config(setup=[f"PATH={tool.parent}:$PATH"], options=["--time=7"])
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            hold = directory / "gate/hold"
            job, expected = halo_job(directory / "input", ranks=3, run_s=1, hold=hold, before="greet")
            ids = client.submit(job)

            def limits_in_minutes():
                """Rounded, since Slurm gives the time that is left in whole seconds, and its limits are minutes."""
                running = (pilot for pilot in client.pilots() if pilot.started_at)
                return [round((pilot.deadline_at - pilot.started_at) / 60) for pilot in running]

            wait_until(lambda: (limits := limits_in_minutes()) and max(limits) <= 7, 120, "Slurm's limit")
            hold.unlink()
            (status,) = client.wait(ids, 120)
            assert b"".join(client.logs(status.id)) == b"from the module\n" + expected


def test_a_job_outlives_slurms_wall_limit(directory):
    with slurm_clusters(directory, ["east"]) as clusters:
        config = clusters["east"].site_config()
        config.wall_limit_s = 60  # the least that Slurm knows
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=4, run_s=65, checkpoint_every=None)
            (status,) = client.wait(client.submit(job), 400)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)
            assert status.incarnations[-1].resumed_from
        assert set(clusters["east"].run("squeue", "-h", "-t", "all", "-o", "%l").split()) == {"1:00"}


@pytest.mark.parametrize(
    ("settings", "words"),
    [({"partition": "typo"}, "Invalid partition"), ({"setup": ["modul load x"]}, "modul: command not found")],
)
def test_a_mistake_in_the_settings_is_shown_to_the_user(directory, settings, words):
    with slurm_clusters(directory, ["east"]) as clusters:
        home = deploy(directory / "home", clusters, {"east": clusters["east"].site_config(**settings)})
        with Client(home.path) as client:
            client.submit(halo_job(directory / "input", ranks=2, run_s=1)[0])
            wait_until(lambda: words in (client.sites()[0].problem or ""), 60, "the problem")


def test_a_pilot_that_is_too_long_is_shortened_and_gets_whole_cores_and_the_jobs_memory(directory):
    with slurm_clusters(directory, ["east"]) as clusters:
        config = clusters["east"].site_config()
        config.wall_limit_s = 43200
        clusters["east"].env |= {
            "SLURM_JOB_ID": "7",
            "SLURM_MEM_PER_NODE": "1",
            "SLURM_NTASKS": "9",
            "SBATCH_WAIT": "1",
        }
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=4, run_s=2)
            job.time = None
            (status,) = client.wait(client.submit(job), 200)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)
            nodes = [pilot.first_node for pilot in client.pilots(include_ended=True) if pilot.first_node]
        granted = clusters["east"].run("scontrol", "--details", "show", "job")
        assert set(re.findall(r"CPU_IDs=(\S+) Mem=(\d+)", granted)) == {("0-3", str(nodes[0].memory_bytes >> 20))}
        assert set(clusters["east"].run("squeue", "-h", "-t", "all", "-o", "%l").split()) == {"1:00:00"}


def test_a_pilot_that_is_too_wide_is_reported_and_asked_for_again_narrower(directory):
    with slurm_clusters(directory, ["east"]) as clusters:
        config = clusters["east"].site_config(partition="narrow")
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=4, run_s=2)
            (status,) = client.wait(client.submit(job), 200)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)
            pilots = client.pilots(include_ended=True)
        assert pilots[0].nodes == 2 and "never start" in pilots[0].reason
        assert {pilot.nodes for pilot in pilots if pilot.started_at} == {1}


def test_a_preemptions_whole_grace_time_is_planned_with(directory):
    with slurm_clusters(directory, ["east"], nodes=1) as clusters:
        config = clusters["east"].site_config(partition="narrow", notice_signal="TERM")
        config.notice_s = 25
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            (job,) = client.submit(halo_job(directory / "input", ranks=2, run_s=600)[0])
            wait_until(lambda: client.status(job).state == "running", 120)
            clusters["east"].run("sbatch", "--exclusive", "-p", "high", "-o", "/dev/null", "--wrap", "sleep 600")
            logs = directory / "home/logs/pilots-east"
            wait_until(lambda: any("warned of a kill in 30 s" in log.read_text() for log in logs.glob("*.log")), 120)


def test_a_pilot_runs_until_a_maintenance_instead_of_waiting_for_its_end(directory):
    settings = DEFAULTS.replace("MaxTime=60", "MaxTime=720") + "\nSchedulerParameters=bf_interval=1"
    with slurm_clusters(directory, ["east"], nodes=1, settings=settings) as clusters:
        east = clusters["east"]
        maintenance = "starttime=now+120minutes duration=600 user=root flags=maint nodes=ALL"
        east.run("scontrol", "create", "reservation", *maintenance.split())
        config = east.site_config()
        config.wall_limit_s = 43200
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=2, run_s=1)
            job.time = None
            (status,) = client.wait(client.submit(job), 200)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)
        assert "TimeMin=01:00:00" in east.run("scontrol", "show", "job")


def test_the_daemons_run_inside_a_batch_job_within_a_login_nodes_limits(directory):
    with slurm_clusters(directory, ["east"]) as clusters:
        east = clusters["east"]
        east.login = east.lab.address("east", "node0")
        config = east.site_config()
        config.node_limit, config.max_nodes_per_pilot, config.memory_per_node_bytes = 1, 1, 2 << 30
        home = deploy(directory / "home", clusters, {"east": config}, start=False)
        daemons = f"ulimit -v {2 << 20}; TOWLINE_HOME={home.path} {TOWLINE} up --foreground"
        east.run("sbatch", "--nodelist=n0", "--mem-per-cpu=900", "-o", directory / "daemons.log", "--wrap", daemons)
        wait_until(
            lambda: any("serving" in log.read_text() for log in home.path.glob("logs/store*")), 60, "the daemons"
        )
        with Client(home.path) as client:
            job, expected = halo_job(directory / "input", ranks=2, run_s=2, before="ulimit -Hv")
            (status,) = client.wait(client.submit(job), 200)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", b"unlimited\n" + expected)
        assert "Traceback" not in (home.path / "logs/store-east-0.log").read_text()


def test_init_reads_the_queues_limits_and_doctor_names_each_setting_that_differs(directory):
    with slurm_clusters(directory, ["east"]) as clusters:
        east = clusters["east"]
        east.env["TOWLINE_HOME"] = str(directory / "home")
        east.run(TOWLINE, "init", "--site", f"east=slurm@{east.login}")
        site = (home := Home(directory / "home")).deployment.sites["east"]
        assert (site.slots_per_node, site.node_limit, site.wall_limit_s, site.kill_after_term_s) == (2, 2, 3600, 5)
        east.run(TOWLINE, "up")
        found = json.loads(east.run(TOWLINE, "doctor", "--json"))
        assert {each["check"]: each["verdict"] for each in found}.items() >= {"limits": "ok", "node": "ok"}.items()
        assert any("3 ranks gave the right answer" in each["text"] for each in found)
        east.run(TOWLINE, "down")

        site.slots_per_node, site.wall_limit_s, site.provider.partition = 64, 43200, "narrow"
        home.save(home.deployment)
        said = east.run(TOWLINE, "doctor", "--no-pilot", check=False)
        for edit in ("slots_per_node = 2", "max_nodes_per_pilot = 1", "wall_limit_s = 3600", "notice_s = 25", '"TERM"'):
            assert edit in said


@pytest.mark.parametrize(
    ("rule", "options", "slots"),
    [
        ("MinNodes=2", [], None),
        ("MaxCPUsPerNode=2", [], 1),
        ("", ["--mem-per-cpu=400M"], None),
        ("MaxTime=INFINITE", [], None),
    ],
)
def test_a_small_job_gets_a_pilot_under_a_centres_rule(directory, rule, options, slots):
    settings = f"PartitionName=low Nodes=ALL Default=YES {rule}\nSchedulerParameters=bf_interval=1"
    with slurm_clusters(directory, ["east"], settings=settings) as clusters:
        east = clusters["east"]
        maintenance = "starttime=now+20hours duration=600 user=root flags=maint nodes=ALL"
        east.run("scontrol", "create", "reservation", *maintenance.split())
        east.env["TOWLINE_HOME"] = str(directory / "first")
        east.run(TOWLINE, "init", "--site", f"east=slurm@{east.login}")
        config, read = east.site_config(options=options), Home(directory / "first").deployment.sites["east"]
        assert read.slots_per_node == (slots or config.slots_per_node)
        config.slots_per_node, config.memory_per_node_bytes = read.slots_per_node, 1500 << 20
        config.wall_limit_s = None if "INFINITE" in rule else config.wall_limit_s
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=1, run_s=1)
            job.time = None
            (status,) = client.wait(client.submit(job), 200)
            assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)


def test_init_counts_the_cores_that_a_job_can_get_also_of_nodes_that_are_powered_down(directory):
    settings = f"""{DEFAULTS}
        SuspendProgram=/bin/true\nResumeProgram=/bin/true\nSuspendTime=3000
        NodeName=off State=CLOUD Sockets=1 CoresPerSocket=8 ThreadsPerCore=1
        NodeName=spec NodeAddr=127.0.0.1 Sockets=1 CoresPerSocket=6 ThreadsPerCore=1 CoreSpecCount=1
        PartitionName=off Nodes=off\nPartitionName=spec Nodes=spec"""
    with slurm_clusters(directory, ["east"], nodes=1, settings=settings.replace("Nodes=ALL", "Nodes=n0")) as clusters:
        east = clusters["east"]
        for name, cores in {"off": 8, "spec": 5}.items():
            east.env |= {"TOWLINE_HOME": str(directory / name), "SBATCH_PARTITION": name}
            east.run(TOWLINE, "init", "--site", f"east=slurm@{east.login}")
            assert Home(directory / name).deployment.sites["east"].slots_per_node == cores


def test_a_held_pilot_and_an_option_that_slurm_refuses_are_named(directory):
    with slurm_clusters(directory, ["east", "west"], nodes=1) as clusters:
        options = {"east": "--hold", "west": "--constraint=none"}
        sites = {name: clusters[name].site_config(options=[option]) for name, option in options.items()}
        with Client(deploy(directory / "home", clusters, sites).path) as client:
            (job,) = client.submit(halo_job(directory / "input", ranks=1, run_s=1, sites=["east"])[0])
            wait_until(lambda: "held" in client.why(job) and client.sites()[1].limits, 120, "the hold")
            east, west = client.sites()
            assert "should start" not in client.why(job) and "held" in east.problem
            assert "would refuse a pilot" in west.limits.text
