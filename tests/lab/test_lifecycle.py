"""Up and down leave the host as it was, and say what is wrong when they cannot work."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import psutil
import pytest

from tests.support.lab import running_lab, site, trace, wait_until
from towline import lab as labs
from towline.protocol.base import Refusal

TOWLINE = [sys.executable, "-m", "towline"]
SMALL = trace(site("a"), site("b"), initial_pilots=[{"site": "a", "nodes": 2, "end_s": 500}])


def host_network():
    return [Path("/proc/self/net", name).read_text() for name in ("route", "if_inet6")], sorted(psutil.net_if_addrs())


def alive(processes):
    found = [each for each in processes if each.is_running()]
    return [each for each in found if each.as_dict(["status"])["status"] not in (psutil.STATUS_ZOMBIE, None)]


def test_down_leaves_nothing_even_of_frozen_pilots(tmp_path):
    before, home = host_network(), tmp_path / ("a long name with spaces " * 5)
    with running_lab(home, SMALL) as lab:
        lab.wait_for_pilot(busy=False)
        lab.fault("freeze_pilots", site="a")
        first = psutil.Process(lab.pid())
        processes = [first, *first.children(recursive=True)]
        assert len(processes) > 12 and host_network() == before
        assert str(tmp_path) not in Path("/proc/self/mountinfo").read_text()
        with pytest.raises(Refusal, match="already running"):
            labs.up(SMALL, home)
    assert not alive(processes) and not lab.files.scratch.exists()
    assert not labs.down(home)
    with pytest.raises(Refusal, match="no lab is running"):
        labs.fault(home, "queue_down", site="a")
    with pytest.raises(Refusal, match="other sites"):
        labs.up(trace(site("c")), home)


def test_a_tied_lab_ends_with_its_owner(tmp_path):
    (tmp_path / "trace.json").write_bytes(msgspec.json.encode(SMALL))
    owner = (
        "from pathlib import Path; from towline import lab\n"
        "print(lab.up(Path('trace.json'), Path('home'), options=lab.Options(start=[]), tied=True).pid())"
    )
    pid = int(subprocess.run([sys.executable, "-c", owner], cwd=tmp_path, capture_output=True, check=True).stdout)
    wait_until(lambda: not alive([each for each in psutil.process_iter() if each.pid == pid]))
    assert not labs.down(tmp_path / "home")


def test_it_needs_no_root():
    drop = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.geteuid() == 0 else []
    can = subprocess.run([*drop, "unshare", "-rn", sys.executable, "-c", "import towline"], capture_output=True)
    if can.returncode:
        pytest.skip(f"an ordinary user cannot make a namespace or read this checkout: {can.stderr}")
    directory = Path(tempfile.mkdtemp())
    directory.chmod(0o777)
    (directory / "trace.json").write_bytes(msgspec.json.encode(SMALL))

    def towline(*arguments):
        env = {"PATH": os.defpath, "TOWLINE_HOME": str(directory / "home"), "USER": "someone"}
        done = subprocess.run([*drop, *TOWLINE, *arguments], cwd=directory, env=env, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    try:
        towline("lab", "up", "trace.json", "--home", "home")
        wait_until(lambda: "running" in towline("pilots"))
        assert towline("lab", "exec", "--home", "home", "b", "hostname") == "login-b\n"
    finally:
        towline("lab", "down", "--home", "home")
        shutil.rmtree(directory)


def test_it_names_a_missing_tool_or_permission(tmp_path, monkeypatch):
    refusing = tmp_path / "unshare"
    refusing.write_text("#!/bin/sh\necho 'unshare failed: Operation not permitted' >&2; exit 1\n")
    refusing.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(Refusal, match=r"root or an unprivileged user namespace .*not permitted"):
        labs.up(SMALL, tmp_path / "home")
    monkeypatch.setattr("towline.lab.lifecycle.TOOL_PATH", str(tmp_path))
    with pytest.raises(Refusal, match="iproute2"):
        labs.up(SMALL, tmp_path / "home")
    assert not (tmp_path / "home").exists()


def test_it_never_takes_over_a_real_home(tmp_path):
    (tmp_path / "deployment.toml").write_text("precious")
    with pytest.raises(Refusal, match="not a lab"):
        labs.up(SMALL, tmp_path)
    assert not labs.down(tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["precious"]


def test_members_that_would_exhaust_the_memory_are_refused(tmp_path):
    shape = {"run_s": 1, "requested_s": 1, "step_ms": 1, "sent_bytes_per_rank_step": 0}
    huge = trace(members=[{"id": "m", "user": "u", "ranks": 8, "state_bytes_per_rank": 1e14, **shape}])
    with pytest.raises(Refusal, match="towline simulate"):
        labs.up(huge, tmp_path / "home", members=True)
