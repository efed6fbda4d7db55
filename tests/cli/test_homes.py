"""Starting a deployment on one machine: in a race, in an open folder, slowly, and on a Python that lacks some calls."""

import asyncio
import concurrent.futures
import fcntl
import math
import os
import stat
import subprocess
import sys
import tempfile
from unittest import mock

import msgspec
import pytest

from tests.support.command import TOWLINE
from towline import embedded
from towline.deploy import daemons, initialise
from towline.embedded import describe_local
from towline.host import supervisor
from towline.host.home import Home
from towline.host.services import services
from towline.host.stopping import starts_forbidden
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.providers import PilotRequest
from towline.site.providers.base import QueueRefusal, Site
from towline.site.providers.local import LocalProvider


def test_first_submissions_at_once_all_succeed(towline):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for submitted in [pool.submit(towline, "submit", "-n", "1", "--", "true") for _ in range(6)]:
            submitted.result()
    towline("wait", "1-6")


def test_the_description_of_a_home_appears_after_its_credentials(tmp_path):
    home = describe_local(tmp_path / "home")
    assert home.file.stat().st_ctime_ns >= max(each.stat().st_ctime_ns for each in home.credentials.iterdir())


def test_a_home_that_was_open_shows_other_accounts_nothing(towline):
    (towline.home / "logs").mkdir(parents=True)
    for directory in (towline.home, towline.home / "logs"):
        directory.chmod(0o755)
    towline("submit", "-n", "1", "--", "true")
    towline("wait", "last")
    assert [path.name for path in towline.home.iterdir() if stat.S_IMODE(path.stat().st_mode) & 0o077] == []


def customised(tmp_path, code):
    """A PYTHONPATH on which every Python runs that first."""
    (tmp_path / "custom").mkdir()
    (tmp_path / "custom" / "sitecustomize.py").write_text(code)
    return str(tmp_path / "custom")


def test_a_python_built_against_old_headers_runs_jobs(towline, tmp_path):
    old = customised(tmp_path, "import os, signal\ndel os.pidfd_open, os.memfd_create, signal.pidfd_send_signal\n")
    done = towline("run", "-n", "2", "--checkpoint-every", "1s", "--", "sh", "-c", "sleep 3; echo hi", PYTHONPATH=old)
    assert done.stdout == "hi\nhi\n"


@pytest.fixture
def home(tmp_path):
    home = describe_local(tmp_path / "home")
    yield home
    supervisor.stop(home)


def test_a_daemon_that_is_slow_to_start_is_waited_for_and_never_stopped(home, tmp_path, monkeypatch):
    gate = tmp_path / "gate"
    slow = f"import os, sys, time\nwhile 'towline.store' in sys.orig_argv and not os.path.exists({str(gate)!r}):"
    monkeypatch.setenv("PYTHONPATH", customised(tmp_path, f"{slow} time.sleep(0.05)\n"))
    monkeypatch.setattr(daemons, "_USUAL_START_S", 0.0)
    late = []

    def on_delay(service):
        late.append(service.kind)
        if service.kind == "store":
            monkeypatch.setattr(daemons, "_WAIT_LIMIT_S", 0.0)

    with pytest.raises(Refusal, match="store-local-0 is still starting"):
        daemons.start_services(home, services(home.deployment), on_delay)
    assert late[-1] == "store"
    os.kill(supervisor.running_pid(home), 0)


def test_a_daemon_that_exits_as_it_starts_is_named_with_its_last_words(home):
    home.resolve(home.deployment.sites["local"].stores[0].path).parent.mkdir()
    home.resolve(home.deployment.sites["local"].stores[0].path).write_text("a file in its folder's place")
    with pytest.raises(Refusal, match=r"store-local-0 did not start.*cannot open its storage"):
        daemons.start_services(home, services(home.deployment), lambda _: None)


def test_the_daemons_restart_and_remove_works_on_a_disk_that_others_have_filled(towline, tmp_path):
    """The home holds the logs, the coordinator's records and the store."""
    script = """
    set -e; mkdir home; mount -t tmpfs -o size=200m none home; export TOWLINE_HOME=$PWD/home
    trap '"$0" down' EXIT
    fill() { cat /dev/zero >> home/fill || true; }
    gets() { for _ in $(seq 1000); do eval "$1" && return; sleep 0.1; done; echo "never: $1"; exit 1; }
    store() { for pid in $(cat /proc/$supervisor/task/*/children); do grep -l towline.store /proc/$pid/cmdline; done; }
    "$0" submit -n 1 --input work -- sh -c 'head -c 40M /dev/urandom > big'; "$0" wait 1
    fill; "$0" down; fill; "$0" up
    read supervisor < home/run/*.pid
    first=$(store | cut -d/ -f3) || true; fill; kill -9 $first
    gets 'store | grep -qv /$first/'
    "$0" remove 1
    gets '[ $(df --output=avail home | tail -1) -gt 30000 ]'
    """
    command = ["unshare", "--mount", "bash", "-c", script, TOWLINE]
    done = subprocess.run(command, cwd=tmp_path, env=towline.env, capture_output=True, text=True, timeout=400)
    assert done.returncode == 0, done.stdout + done.stderr


def test_inf_in_the_file_means_no_limit_and_reaches_the_pilots(home):
    home.deployment.timing.orphan_s = home.deployment.sites["local"].wall_limit_s = math.inf
    home.save(home.deployment)
    read = Home(home.path).deployment
    assert read.sites["local"].wall_limit_s is None
    assert msgspec.json.decode(msgspec.json.encode(read), type=Deployment) == read


@pytest.mark.parametrize("by_earlier_release", [False, True])
def test_down_stops_the_daemons_whatever_has_become_of_the_file(towline, by_earlier_release):
    towline("submit", "-n", 1, "true")
    with (towline.home / "deployment.toml").open("a") as file:
        file.write("[[")
    if by_earlier_release:  # which kept no copy
        next(towline.home.glob("run/supervisor-*.toml")).unlink()
    said = towline("down").stderr
    assert "the daemons have stopped" in said and ("cannot be checkpointed first" in said) == by_earlier_release
    assert "no daemons of this deployment run" in towline("down").stderr


def test_a_job_gets_no_variable_of_the_shell_that_started_the_daemons(towline):
    towline("submit", "-n", 1, "true", PYTHONPATH="/first", LD_LIBRARY_PATH="/first", PATH=f"{os.defpath}:/first")
    assert "/first" not in towline("run", "-n", 1, "env").stdout


def test_a_second_host_that_shares_the_home_starts_nothing_and_names_the_first(towline):
    describe_local(towline.home, name="embedded")
    with (Home(towline.home).make_private("run") / "supervisor-login1.pid").open("w") as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        print(4711, file=pid_file, flush=True)
        for command in ("status", "up", "down"):
            assert "runs on login1" in towline(command, status=1).stderr
        assert not supervisor.running_pid(Home(towline.home))
    towline("status")


def test_an_interrupt_before_the_temporary_daemons_start_leaves_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(embedded, "issue_all", mock.Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt), embedded.temporary_deployment(1):
        pass
    assert not list(tmp_path.iterdir())


STOPPED_AT_FIRST_FILE = """
import os, signal
from towline.cli.main import main
plain_open = os.open
def open_and_stop(path, *rest, **options):
    fd = plain_open(path, *rest, **options)
    if os.fsdecode(path).startswith(os.environ["TMPDIR"]):
        os.open = plain_open
        signal.raise_signal(signal.SIGTERM)
    return fd
os.open = open_and_stop
main()
"""


def test_a_signal_while_python_tries_the_temporary_directory_leaves_nothing(towline, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    command = [sys.executable, "-c", STOPPED_AT_FIRST_FILE, "run", "-n", "1", "true"]
    env = {**towline.env, "TMPDIR": str(scratch)}
    assert b"Aborted" in subprocess.run(command, cwd=towline.cwd, env=env, input=b"", capture_output=True).stderr
    assert not list(scratch.iterdir())


@pytest.mark.parametrize("message", ["list one, or at least three", "share the `path`", "take out its `agents`"])
def test_init_refuses_a_file_whose_daemons_could_not_start(tmp_path, message):
    home = describe_local(tmp_path, stores=2)
    (first,), (site,) = home.deployment.coordinators, home.deployment.sites.values()
    if "three" in message:
        first.etcd_peer, first.etcd_client = "host:1", "host:2"
        home.deployment.coordinators.append(msgspec.structs.replace(first, path="second"))
    elif "path" in message:
        site.stores[1].path = site.stores[0].path + "/"
    else:
        site.provider = None
    home.save(home.deployment)
    with pytest.raises(Refusal, match=message):
        initialise(Home(tmp_path), [])


@pytest.mark.parametrize("kind", ["agent", "store"])
def test_up_refuses_daemons_of_two_sites_that_would_share_a_folder(towline, kind):
    home = describe_local(towline.home, "ab")
    first, second = (getattr(site, f"{kind}s")[0] for site in home.deployment.sites.values())
    second.path = first.path
    home.save(home.deployment)
    towline("init")  # each site may yet get a home of its own
    assert f"{kind}-a-0 and {kind}-b-0 are on one host and share the `path`" in towline("up", status=1).stderr


def test_a_request_that_down_refuses_does_not_blame_the_sites_size(tmp_path):
    home = describe_local(tmp_path)
    home.make_private("run")
    with starts_forbidden(home), pytest.raises(QueueRefusal, match="`towline down` is stopping"):
        asyncio.run(LocalProvider(Site(home, "local")).submit(PilotRequest(id="successor", nodes=2)))
