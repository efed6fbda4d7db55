"""What a program keeps in the kernel moves with it to a machine that shares nothing, or is named as the obstacle."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys

import psutil
import pytest

from tests.image.node import build
from tests.support.lab import wait_until
from tests.support.scenario import PROGRAMS

# Other interpreters to try, such as 3.12 and 3.14, separated by colons.
PYTHONS = [sys.executable, *filter(None, os.environ.get("TOWLINE_TEST_PYTHONS", "").split(":"))]


@pytest.mark.parametrize("python", PYTHONS)
def test_pools_children_and_an_unreadable_mapping_move(lab, submit, tmp_path, python):
    (tmp_path / "in").mkdir()
    shutil.copy(PROGRAMS / "holds_state.py", tmp_path / "in")
    job = submit(1, [python, "holds_state.py"])
    job.suffer(lab.kill, lab.preempt)
    status, stdout, files = job.finish(tmp_path / "out")
    assert stdout == "child 3\n[0, 1, 4, 9, 16] 81\nTrue\nb'a'\n"
    assert sorted(files) == ["closed/table", "holds_state.py"]
    assert sum(each["resumed_from"] is not None for each in status["incarnations"]) >= 2


def test_blocking_calls_give_their_full_results_through_all_of_towlines_libraries(lab, submit, tmp_path):
    (tmp_path / "in").mkdir()
    expected = subprocess.check_output(build("blocking_calls.c", tmp_path / "in", "-fexceptions"), text=True)
    script = 'touch log; tail -f log & until [ -e "$HURRY" ]; do ./blocking_calls; done; kill $!'
    job = submit(1, ["sh", "-c", script])
    job.suffer(lab.kill, lab.preempt)
    assert set(job.finish(tmp_path / "out")[1].splitlines()) == set(expected.splitlines())


def test_a_system_v_queue_fails_the_first_cut_and_no_other_machine_sees_it(lab, submit, tmp_path):
    (tmp_path / "in").mkdir()
    job = submit(1, ["sh", "-c", 'ipcmk -Q >/dev/null; until [ -e "$HURRY" ]; do sleep 0.1; done'])

    def find_proxies():
        with contextlib.suppress(psutil.NoSuchProcess):
            return [each for each in psutil.Process(lab.pid()).children() if "towline.pilot" in each.cmdline()]

    proxies = wait_until(find_proxies)
    namespaces = {os.readlink(f"/proc/{pid}/ns/ipc") for pid in (lab.pid(), *(each.pid for each in proxies))}
    assert len(namespaces) == 1 + len(proxies) > 1
    assert lab.towline("wait", job.id, "--timeout", "200s", check=False).returncode == 1
    status = json.loads(lab.towline("status", job.id, "--json").stdout)
    assert re.search("System V message queue.*--checkpoint files", status["reason"])
