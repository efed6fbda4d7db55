"""What a node makes of a path that did not travel, without running a job."""

import asyncio
import os
import shutil
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.programs.test_resolve import member
from towline.pilot.directories import MEMORY_PATH, account_directory
from towline.pilot.files.outside.outside_inputs import OutsideInputs
from towline.pilot.software.cache import MOST_IDLE, SoftwareCache, bundle_name
from towline.pilot.software.left_behind import LeftBehind, Was
from towline.programs.survey import survey
from towline.protocol.software import SURVEY_FILE


def test_a_folder_that_only_the_sites_path_has_is_not_judged_as_the_submitters(tmp_path, monkeypatch):
    inputs = tmp_path / "me/work/case/run"
    inputs.mkdir(parents=True)
    (tmp_path / "apps").mkdir()
    monkeypatch.setenv("HOME", str(tmp_path / "me"))
    (tmp_path / SURVEY_FILE).write_bytes(member(inputs, "true", software="mine").bundle[SURVEY_FILE])
    os.utime(tmp_path / "apps", (0, 0))  # the site's is another directory
    sites = f"{tmp_path}/apps/queue/bin"
    monkeypatch.setenv("PATH", f"/usr/bin:{sites}")
    for submitters, was in (("/usr/bin", Was.NOTHING), (sites, Was.UNKNOWN)):
        assert LeftBehind(tmp_path, "east", {"PATH": submitters}, has_own_system=True).was(f"{sites}/plot") is was


def test_an_outside_file_that_is_rewritten_with_its_old_size_and_time_is_noticed(tmp_path):
    failures, path = [], tmp_path / "table"
    context = SimpleNamespace(fail=failures.append, data_dir=tmp_path / "data", cache_dir=tmp_path / "cache")
    context.launch = SimpleNamespace(spec=SimpleNamespace(site_software=[]))
    inputs, changed_ns = OutsideInputs(context, SimpleNamespace(flush=lambda read: None)), None
    for text in ("1", "2"):
        path.write_text(text)
        os.utime(path, (1, 1))
        while path.stat().st_ctime_ns == changed_ns:  # the kernel's clock ticks slowly
            os.utime(path, (1, 1))
        changed_ns = path.stat().st_ctime_ns
        asyncio.run(inputs.check(bytes(path), bytes(path)))
    assert len(failures) == 1 and f"{path}, which the program reads, differs" in failures[0]


@pytest.mark.parametrize(("free", "kept"), [(90, MOST_IDLE), (10, 0)])
def test_a_node_keeps_the_software_in_use_and_little_else(tmp_path, monkeypatch, free, kept):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=100, free=free))
    cache, bundles = SoftwareCache(), [f"{number:x}" * 64 for number in range(10)]
    for bundle in bundles:
        leave = cache.use(bundle)
        asyncio.run(cache.make_room(tmp_path))
        (tmp_path / bundle_name(bundle) / "root").mkdir(parents=True)
        if bundle != bundles[0]:
            leave()
    assert sorted(os.listdir(tmp_path)) == [bundle_name(each) for each in (bundles[0], *bundles[-kept - 1 :])]


def test_the_survey_knows_what_tmp_lacks_wherever_the_inputs_are(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", "/usr/share")
    (tmp_path / SURVEY_FILE).write_bytes(survey([Path("/usr/share/inputs")], [], [], [], {}))
    tempfile.NamedTemporaryFile(dir="/tmp").close()  # so that it looks like another directory, as a site's does
    left_behind = LeftBehind(tmp_path, "east", {}, has_own_system=True)
    assert left_behind.was("/tmp/sh.never-made") is left_behind.was("/tmp/.X11-unix/X0") is Was.NOTHING


def test_towlines_own_folder_in_shared_memory_is_not_taken_for_the_submitters(tmp_path):
    own = account_directory(MEMORY_PATH)
    (tmp_path / SURVEY_FILE).write_bytes(survey([Path("/usr/share/inputs")], [], [], [], {}))
    left_behind = LeftBehind(tmp_path, "east", {}, has_own_system=True)
    assert left_behind.was(str(own)) is left_behind.was(f"{own}/never-made") is Was.NOTHING


def test_a_sites_own_home_is_not_judged_as_the_submitters_if_the_job_has_that_home(tmp_path, monkeypatch):
    inputs = tmp_path / "me/work/case/run"
    inputs.mkdir(parents=True)
    (tmp_path / "service").mkdir()
    monkeypatch.setenv("HOME", str(tmp_path / "me"))
    (tmp_path / SURVEY_FILE).write_bytes(member(inputs, "true", software="mine").bundle[SURVEY_FILE])
    os.utime(tmp_path / "service", (0, 0))  # the site's is another directory
    monkeypatch.setenv("HOME", str(tmp_path / "service"))
    for has_own_system, name, was in [
        (False, "ucx.conf", Was.NOTHING),
        (True, "ucx.conf", Was.UNKNOWN),
        (False, "data/x", Was.UNKNOWN),
    ]:
        assert LeftBehind(tmp_path, "east", {}, has_own_system=has_own_system).was(f"{tmp_path}/service/{name}") is was


def test_an_installations_settings_for_network_devices_may_be_missing(tmp_path):
    (tmp_path / "in").mkdir()
    (settings := tmp_path / "mpi/etc/libnl").mkdir(parents=True)
    (settings / "classid").touch()
    (tmp_path / "mpi/lib/ucx").mkdir(parents=True)
    (tmp_path / SURVEY_FILE).write_bytes(member(tmp_path / "in", "true", software="mine").bundle[SURVEY_FILE])
    for path in (f"{settings}/classid", f"{tmp_path}/mpi/lib/ucx"):
        assert LeftBehind(tmp_path, "east", {}, has_own_system=True).was(path) is Was.NOTHING


def test_the_survey_knows_which_homes_there_are_wherever_the_submitters_is(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / SURVEY_FILE).write_bytes(survey([tmp_path / "in"], (), (), (), {}))
    monkeypatch.setattr("towline.pilot.software.left_behind._is_same", lambda *_: False)  # the site's /home is another
    assert LeftBehind(tmp_path, "east", {}, has_own_system=True).was("/home/a-packager/lib/libz.so") is Was.NOTHING
