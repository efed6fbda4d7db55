"""Waits that keep data safe, and work that has nowhere to go."""

import asyncio
import contextlib
import json
import subprocess
import time

from tests.known_issues.runner import known_issue
from tests.support.full_store import chunks_worth_after_a_collection
from tests.support.lab import site, trace, wait_until
from tests.support.scene import Scene
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.deployment import Timing

TIMING = Timing(lease_s=4.0, patience_s=8.0)


def sites(*names):
    return trace(*(site(name, node_limit=2, max_nodes_per_pilot=1) for name in names))


def submit(lab, tmp_path, *words):
    (tmp_path / "in").mkdir()
    return json.loads(lab.towline("submit", "--json", "-n", 1, *words, cwd=tmp_path / "in").stdout)["jobs"][0]


def status(lab, job):
    return json.loads(lab.towline("status", job, "--json").stdout)


def coordinators(lab):
    return sorted(path.name for path in lab.home.glob("sites/*/coordinator*"))


def gives_result(lab, job):
    try:
        return lab.towline("logs", job, check=False, timeout_s=45).stdout == "result\n"
    except subprocess.TimeoutExpired:
        return False


@known_issue("finished-output-is-made-again")
def test_a_finished_job_whose_output_has_no_room_runs_once(start_lab, tmp_path):
    (gates := tmp_path / "gates").mkdir()
    lab = start_lab(sites("east", "west"), timing=TIMING, stores=1, gateways=1, shared=[str(gates)])
    script = f"echo >started; until [ -e {gates}/go ]; do sleep 0.1; done; head -c 3000000 /dev/urandom >result"
    job = submit(lab, tmp_path, "--site", "east", "--env", f"TOWLINE_WRITABLE={gates}", "--", "sh", "-c", script)
    wait_until(lambda: "started" in lab.towline("ls", job, check=False).stdout)
    for name in ("east", "west"):
        lab.fault("storage_full", site=name)
    (gates / "go").touch()
    wait_until(lambda: status(lab, job)["state"] == "paused")
    lab.fault("expire_pilot", site="east")
    time.sleep(8)
    lab.heal()
    lab.towline("wait", job, "--timeout", "150s")
    return len(status(lab, job)["incarnations"]) == 1


@known_issue("two-sound-replicas-never-start")
def test_two_of_three_coordinators_answer_after_all_have_stopped(start_lab, tmp_path):
    lab = start_lab(sites("east", "west", "north"), timing=TIMING, coordinators=3, stores=1, gateways=1)
    lab.towline("wait", job := submit(lab, tmp_path, "--", "echo", "result"))
    for name, duration_s in zip(coordinators(lab)[::-1], (3, 3, None), strict=True):  # last, or the others may pair off
        lab.fault("kill", daemon=name, duration_s=duration_s)
    return gives_result(lab, job)


@known_issue("restarted-coordinator-waits-for-absent-site")
def test_a_lone_coordinator_answers_after_a_restart_with_one_of_three_sites_cut_off():
    scene = Scene("abc", compute="b", mirrored=True)
    scene.submit()
    scene.faults.strike("site_cut_off", "c", 1000)
    scene.replicas[0].host.crash()
    scene.replicas[0].start()
    scene.wait(100)
    with contextlib.suppress(Refusal):
        return scene.ask(api.GetJobs(ids=[]))


@known_issue("silent-site-pauses-beyond-patience")
def test_a_job_with_much_uncopied_work_leaves_a_silent_site_after_patience_s(start_lab, tmp_path):
    lab = start_lab(sites("east", "west", "north"), timing=TIMING, stores=1, gateways=1)
    job = submit(lab, tmp_path, "--site", "west", "--site", "north", "--", "sleep", 900)
    wait_until(lambda: status(lab, job)["state"] == "running")
    time.sleep(5 * TIMING.patience_s)
    [silent] = status(lab, job)["incarnations"][-1]["sites"]
    lab.fault("site_cut_off", site=silent)
    time.sleep(3 * TIMING.patience_s)
    return len(status(lab, job)["incarnations"]) > 1


@known_issue("silent-site-pauses-beyond-patience")
def test_a_job_leaves_a_long_silent_site_as_soon_as_its_checkpoint_is_back_within_reach():
    scene = Scene("ab", compute="ab")
    scene.ask(api.Drain(site="a", draining=True))
    scene.until_checkpoints(job := scene.submit(steps=10_000, checkpoint_every_s=10), 1)
    scene.ask(api.Drain(site="a", draining=False))
    patience_s = scene.deployment.timing.patience_s
    scene.faults.strike("site_cut_off", "b", 100 * patience_s)
    scene.faults.strike("storage_down", "a", 4 * patience_s)
    scene.wait(4.9 * patience_s)
    return len(scene.record(job).incarnations) > 1


@known_issue("full-store-keeps-thin-packs")
def test_a_full_store_that_can_make_no_holes_frees_the_unneeded_part_of_a_pack(tmp_path, monkeypatch):
    monkeypatch.setattr("towline.store.server.blobs.punch_holes", lambda *_: None)
    return asyncio.run(chunks_worth_after_a_collection(tmp_path, keeps_second=True)) == 5


@known_issue("missing-last-files-keep-garbage")
def test_the_stores_keep_nothing_for_an_ended_job_whose_last_files_are_gone():
    scene = Scene("ab", compute="b")
    other = scene.submit(steps=10_000, checkpoint_every_s=10)
    scene.until_checkpoints(other, 2)
    scene.ask(api.Steer(action="hold", ids=[other]))
    scene.destroy(scene.record(job := scene.cancel_with_one_copy()).exit.root)
    scene.faults.strike("storage_full", "a", 0)
    scene.until(lambda: scene.record(job).outcome)
    older, _ = scene.record(other).kept
    scene.users[0].cancel(other)
    scene.wait(500)
    return not scene.servers_with(older.root)
