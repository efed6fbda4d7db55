"""However `run` or a job is stopped, the work is kept."""

import contextlib
import json
import os
import re
import signal
import subprocess

import psutil
import pytest

from tests.support.command import TOWLINE
from tests.support.lab import wait_until
from towline.embedded import describe_local
from towline.host.home import Home
from towline.host.supervisor import running_pid
from towline.protocol.deployment import LinkConfig, Timing
from towline.protocol.providers import CommandConfig, PilotRequest
from towline.site.saved_state import KnownPilot, SavedState, write_saved_state

FIVE_FILES = "for i in 1 2 3 4 5; do echo $i > out.$PMI_RANK.$i; done; echo started"


@contextlib.contextmanager
def running(towline, ranks=1):
    def heed_signals():
        for number in (signal.SIGINT, signal.SIGHUP, signal.SIGQUIT):
            signal.signal(number, signal.SIG_DFL)

    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    command = [TOWLINE, "run", "-n", str(ranks), "./job.sh"]
    env = {**towline.env, "TMPDIR": str(towline.cwd.parent)}  # where a deployment that is kept may stay
    env.pop("PYTHONUNBUFFERED", None)  # it would hide what a failed write leaves in a buffer
    with subprocess.Popen(command, cwd=towline.cwd, env=env, preexec_fn=heed_signals, **pipes) as run:
        try:
            assert [run.stdout.readline() for _ in range(ranks)] == [b"started\n"] * ranks
            yield run
        finally:
            run.kill()


@pytest.mark.parametrize("blow", ["SIGINT", "SIGTERM", "SIGHUP", "a closed pipe", "SIGTERM to all"])
def test_an_interrupted_run_brings_its_files_back(towline, blow):
    towline.script("job.sh", f"{FIVE_FILES}; until [ -e out.1.5 -a -e out.0.5 ]; do sleep 0.1; done; sleep 1\n"
                   "while :; do echo more; sleep 0.1; done")  # fmt: skip
    with running(towline, ranks=2) as run:
        if blow == "a closed pipe":
            run.stdout.close()
            run.stderr.close()
        elif blow == "SIGTERM to all":  # as when a batch job that holds the run reaches its limit
            for process in [*psutil.Process(run.pid).children(recursive=True), psutil.Process(run.pid)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.terminate()
        else:
            run.send_signal(signal.Signals[blow])
            run.send_signal(signal.SIGTERM)  # as `timeout` and a closing terminal do, it comes twice
        assert run.wait(100) == 1
    assert {path.name: path.read_text() for path in towline.cwd.glob("out.*")} == {
        f"out.{rank}.{index}": f"{index}\n" for rank in (0, 1) for index in range(1, 6)
    }


@pytest.mark.parametrize("name", ["USR1", "USR2"])
def test_a_users_signal_reaches_every_rank(towline, name):
    towline.script("job.sh", f"trap 'echo saved > restart.$PMI_RANK; exit 0' {name}; echo started; sleep 600 & wait")
    with running(towline, ranks=2) as run:
        run.send_signal(signal.Signals[f"SIG{name}"])
        assert run.wait(100) == 0
    assert [(towline.cwd / f"restart.{rank}").read_text() for rank in (0, 1)] == ["saved\n"] * 2


def test_a_cancelled_job_has_its_lines_and_files(towline, tmp_path):
    towline.script("job.sh", "for i in $(seq 17); do echo $i > out.$i; echo line $i; done; sleep 600")
    towline("submit", "-n", 1, "--after", "touch after", "--", "./job.sh")
    with subprocess.Popen([TOWLINE, "logs", "-f", "1"], env=towline.env, stdout=subprocess.PIPE) as follower:
        assert b"line 17\n" in iter(follower.stdout.readline, b"")
        towline("cancel", 1)
    status = json.loads(towline("status", 1, "--json").stdout)
    assert (status["state"], status["partial"]) == ("cancelled", True)
    assert towline("logs", 1).stdout == "".join(f"line {index}\n" for index in range(1, 18))
    assert "as they stood" in towline("fetch", 1, tmp_path / "out").stderr
    assert set(os.listdir(tmp_path / "out")) == {"job.sh", *(f"out.{index}" for index in range(1, 18))}


def test_run_says_so_and_ends_when_its_embedded_deployment_is_stopped(towline):
    towline("submit", "-n", 1, "--", "true")
    towline.script("job.sh", "echo started; sleep 600")
    with running(towline) as run:
        towline("down")
        assert run.wait(100) == 1
        said = run.stderr.read().decode()
    assert "has been stopped" in said and "towline cancel 2" in said


@pytest.mark.parametrize("name", ["home", "link"])
def test_down_has_the_jobs_on_local_pilots_checkpointed_first(towline, tmp_path, name):
    (tmp_path / "link").symlink_to(towline.home)
    script = f"echo once >> {tmp_path}/starts; echo started; until [ -e {tmp_path}/go ]; do sleep 0.1; done"
    towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={tmp_path}", "--", "sh", "-c", script)
    wait_until((tmp_path / "starts").exists)
    towline("down", TOWLINE_HOME=str(tmp_path / name))
    towline("up")
    (tmp_path / "go").touch()
    towline("wait", 1)
    assert (tmp_path / "starts").read_text() == "once\n"


def start_a_job_whose_copy_is_slow(towline, tmp_path):
    home = describe_local(towline.home, ["a", "b"], timing=Timing(lease_s=8, patience_s=100))
    home.deployment.sites["b"].provider, home.deployment.sites["b"].agents = None, []
    home.deployment.links = [LinkConfig(between=("a", "b"), rtt_ms=1, bytes_s=1e7)]
    home.save(home.deployment)
    towline("up")
    script = f"head -c 40M /dev/urandom > state; touch {tmp_path}/began; sleep 1000"
    towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={tmp_path}", "--", "sh", "-c", script)
    wait_until((tmp_path / "began").exists)
    return home


def test_down_waits_for_the_copy_of_a_job_that_has_left_a_drained_site(towline, tmp_path):
    home = start_a_job_whose_copy_is_slow(towline, tmp_path)
    daemons = psutil.Process(running_pid(home)).children()
    gateways = [each for each in daemons if "towline.site.gateway" in each.cmdline() and "b" in each.cmdline()]
    try:
        for gateway in gateways:
            gateway.suspend()
        towline("drain", "a")
        for proxy in psutil.process_iter(["cmdline"]):  # a drain alone stops no job before its cut counts
            words = " ".join(proxy.info["cmdline"] or ())
            if "towline.pilot" in words and f"{towline.home}" in words:
                proxy.terminate()  # which is a notice
        wait_until(lambda: not json.loads(towline("pilots", "--json").stdout))
        assert "the newest work of 1 job has no second copy yet" in towline("sites", "--json").stdout
    finally:
        for gateway in gateways:
            gateway.resume()
    assert "not every job" not in towline("down").stderr
    assert "checkpoint 1 is durable at a and b" in (towline.home / "logs" / "coordinator-a-0.log").read_text()


def test_down_waits_until_the_cut_counts_and_says_if_it_cannot(towline, tmp_path):
    home = start_a_job_whose_copy_is_slow(towline, tmp_path)
    text = home.file.read_text()
    home.file.write_text(text.replace("[sites.a]", "[sites.a] an edit that is half done"))
    assert "not every job" not in towline("down").stderr
    assert "checkpoint 1 is durable at a and b" in (towline.home / "logs" / "coordinator-a-0.log").read_text()

    home.file.write_text(text)
    towline("up")
    wait_until(lambda: json.loads(towline("status", 1, "--json").stdout)["state"] == "running")
    daemons = psutil.Process(running_pid(home)).children()
    next(each for each in daemons if "towline.coordinator" in each.cmdline()).suspend()
    assert "not every job could be checkpointed" in towline("down").stderr


def test_a_job_that_down_has_saved_is_not_started_again_while_down_waits_for_another(towline, tmp_path):
    describe_local(towline.home, "a", slots_per_node=1, nodes=3)
    towline("up")
    slow = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done"
    options = ["--checkpoint", "files", "--after", "sleep 900", "--env", f"TOWLINE_WRITABLE={tmp_path}"]
    towline("submit", "-n", 1, "--", "sleep", 900)
    towline("submit", "-n", 1, *options, "--", "sh", "-c", slow)
    wait_until(lambda: all("started" in towline("history", job).stdout for job in (1, 2)))

    def placements():
        return towline("history", 1).stdout.count(" placed (")

    with subprocess.Popen([TOWLINE, "down"], env=towline.env):
        wait_until(lambda: "`towline down` is stopping" in towline("sites").stdout or placements() > 1)
        (tmp_path / "go").touch()
    towline("up")
    wait_until(lambda: "started" in towline("history", 1).stdout.rpartition("stopped")[2])
    assert placements() == 2


def test_down_ends_a_pilot_that_an_earlier_supervisor_left(towline):
    towline("submit", "-n", 1, "--", "true")
    towline("wait", 1)
    supervisor = psutil.Process(running_pid(Home(towline.home)))
    (pilot,) = [each for each in supervisor.children(recursive=True) if "towline.pilot" in each.cmdline()]
    supervisor.kill()
    wait_until(lambda: not running_pid(Home(towline.home)))
    towline("down")
    assert not pilot.is_running() or pilot.status() == psutil.STATUS_ZOMBIE


def test_down_leaves_a_job_that_it_cannot_save_since_the_supervisor_has_died(towline, tmp_path):
    script = f"echo once >> {tmp_path}/starts; until [ -e {tmp_path}/go ]; do sleep 0.1; done"
    towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={tmp_path}", "--", "sh", "-c", script)
    wait_until((tmp_path / "starts").exists)
    supervisor = psutil.Process(running_pid(Home(towline.home)))
    daemons = [each for each in supervisor.children() if "towline.pilot" not in each.cmdline()]
    supervisor.kill()
    wait_until(lambda: not any(each.is_running() and each.status() != psutil.STATUS_ZOMBIE for each in daemons))
    assert "could not be checkpointed, and their pilots are left" in towline("down").stderr
    towline("up")
    (tmp_path / "go").touch()
    towline("wait", 1)
    assert (tmp_path / "starts").read_text() == "once\n"


def test_run_fails_with_the_remedy_when_its_temporary_disk_stays_full(towline, tmp_path):
    """One job fills the disk itself. The other leaves no room for the store's copy of its output."""
    script = 'mount -t tmpfs -o size=100m none "$TMPDIR" && exec "$0" run -n 1 -- sh -c "$1"'
    (tmp_path / "scratch").mkdir()
    (tmp_path / "table").write_text("head\n")
    (towline.cwd / "linked").symlink_to(tmp_path / "scratch")
    (towline.cwd / "table").symlink_to(tmp_path / "table")
    runs = []
    for size in ("150M", "70M"):
        work = f"echo 1 > linked/scratch; echo row >> table; head -c {size} /dev/urandom > out"
        (small := tmp_path / size).mkdir()
        command, env = ["unshare", "--mount", "sh", "-c", script, TOWLINE, work], {**towline.env, "TMPDIR": str(small)}
        runs.append(
            subprocess.Popen(command, cwd=towline.cwd, env=env, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE)
        )
    for run in runs:
        said = run.communicate(timeout=150)[1].decode()
        assert run.returncode == 1 and "Traceback" not in said
        assert "set TMPDIR to a larger one" in said or "No space left on device" in said, said
    assert 70 << 20 in [path.stat().st_size for path in towline.cwd.glob("rescued-*/out")], said
    folder = next(path.parent for path in towline.cwd.glob("rescued-*/out") if path.stat().st_size == 70 << 20)
    assert [(folder / name).read_text() for name in ("linked/scratch", "table")] == ["1\n", "head\nrow\n"]


def test_a_job_whose_input_does_not_fit_the_nodes_disk_fails_with_the_cause(towline, tmp_path):
    (small := tmp_path / "small").mkdir()
    (towline.cwd / "input").write_bytes(os.urandom(1 << 20) * 30)
    towline("init")
    file = towline.home / "deployment.toml"
    file.write_text(re.sub(r"(?m)^node_path = .*$", f'node_path = "{small}"', file.read_text()))
    subprocess.run(
        ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size=20m none "{small}" && "$0" up', TOWLINE],
        env=towline.env,
        check=True,
    )
    said = towline("run", "-n", 1, "--", "cksum", "input", status=1).stderr
    assert "3 times in a row" in said and "No space left on device" in said


def test_down_saves_the_jobs_in_a_queue_whose_provider_has_been_taken_out(towline, tmp_path):
    home, listed = describe_local(towline.home), tmp_path / "queue"
    (site,) = home.deployment.sites.values()
    submit = f'echo "$TOWLINE_NAME running 1" >> {listed}; setsid "$TOWLINE_SCRIPT" 0 > "$TOWLINE_OUTPUT" 2>&1 &'
    site.provider = CommandConfig(submit=submit, list=f"cat {listed}", cancel="true", listen="127.0.0.1", poll_s=1)
    home.save(home.deployment)
    listed.touch()
    towline("up", HOME=str(tmp_path))
    towline("submit", "-n", 1, "--checkpoint-every", "1h", "--", "sleep", 600)
    wait_until(lambda: json.loads(towline("status", 1, "--json").stdout)["state"] == "running")
    site.provider, site.agents = None, []
    home.save(home.deployment)
    towline("down")
    towline("up")
    assert json.loads(towline("status", 1, "--json").stdout)["checkpoints"]


def test_down_says_that_a_queues_pilots_may_still_hold_nodes(towline):
    towline("init", "--site", "kestrel=slurm@127.0.0.1")
    home = Home(towline.home)
    memory = SavedState(pilots=[KnownPilot(request=PilotRequest(id="p", nodes=2))])
    write_saved_state(home.resolve(home.deployment.sites["kestrel"].agents[0].path) / "agent.json", memory)
    assert "1 pilot may still be in the queue at kestrel" in towline("down").stderr
