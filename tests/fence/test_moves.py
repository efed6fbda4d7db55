"""Checkpoints of fenced jobs, and restores from one side of a fence to the other."""

import pytest

from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401
from tests.support.scenario import LabJob, build_drift, stock_run

PROGRAM = """
import mmap, multiprocessing, os, sys, time
from multiprocessing import shared_memory
gate, store = sys.argv[1:]
segment, here = shared_memory.SharedMemory(create=True, size=5), os.open(".", os.O_RDONLY)
segment.buf[:5] = b"kept."
with open(f"/dev/shm/closed-{segment.name}", "w") as file:
    file.write("closed")
with multiprocessing.Pool(2) as pool, open(f"{gate}/log", "a") as log, open("progress", "a", 1) as progress:
    for leg in "123":
        up = "../" * 40 + store  # past the root of the job, by the directories that a restore has given it
        raw = os.open("/proc/self/cwd", os.O_PATH)
        sees = any(os.access(up, os.R_OK, dir_fd=fd) for fd in (here, raw, 800, 1023))
        print(leg, sees, sum(pool.map(abs, [-1, -2])), bytes(segment.buf[:5]).decode(), open(file.name).read())
        print(leg, file=log, flush=True), print("leg", leg, file=progress)
        while not os.path.exists(f"{gate}/{leg}"):
            time.sleep(0.05)
segment.close(), segment.unlink(), os.unlink(file.name)
"""


def test_a_running_job_is_fenced_before_a_second_users_data_arrives_and_can_leave_the_fence_again(shared):
    admin, gate = shared.admin, shared.account / "gate"
    gate.mkdir()
    (admin.cwd / "model.py").write_text(PROGRAM)
    shared.up()
    script = f"exec /usr/bin/python3 model.py {gate} {shared.home.path}/sites/a/store-0"
    (job,) = admin.submit(script, f"--env=TOWLINE_WRITABLE={gate}")
    admin.await_text(job, "leg 1")
    bob = shared.add_user("bob")
    (his,) = bob.submit("echo his")
    assert admin.status(job)["checkpoints"]
    assert bob.result(his) == "his\n"
    (gate / "1").touch()
    admin.await_text(job, "leg 2")
    admin("hold", job), admin("release", job)
    wait_until(lambda: len(admin.status(job)["incarnations"]) == 3 and admin.status(job)["state"] == "running")
    admin("down")
    shared.home.deployment.users_trust_each_other = True
    shared.up()
    (gate / "2").touch(), (gate / "3").touch()
    assert admin.result(job) == "1 True 3 kept. closed\n2 False 3 kept. closed\n3 True 3 kept. closed\n"
    assert (gate / "log").read_text() == "1\n2\n3\n"


def test_shared_memory_that_is_left_to_each_node_moves_with_the_rank_that_has_it_open(shared):
    shared.site.readable = [str(shared.top / "bob")]
    shared.up()
    bob, gate = shared.add_user("bob"), shared.top / "bob/gate"
    script = f"exec 3<> /dev/shm/table; echo 7 >&3; echo open > progress; until [ -e {gate} ]; do sleep 0.1; done"
    (job,) = bob.submit(f"{script}; echo 8 >&3; cat /dev/shm/table", "--env=TOWLINE_WRITABLE=/dev/shm")
    bob.await_text(job, "open")
    bob("hold", job), gate.touch(), bob("release", job)
    assert bob.result(job) == "7\n8\n"


def test_a_system_v_object_behind_a_fence_still_stops_a_cut(shared):
    shared.up()
    bob = shared.add_user("bob")
    (job,) = bob.submit("ipcmk -Q; echo made > progress; sleep 1000")
    bob.await_text(job, "made")
    bob.try_to("checkpoint", job)
    assert "System V message queue" in bob("history", job).stdout
    bob("cancel", job)


@pytest.mark.parametrize("language", ["c", "mpi4py"])
def test_a_fenced_job_that_spans_sites_ends_as_under_mpiexec_after_a_kill_and_a_preemption(
    start_lab,  # noqa: F811
    tmp_path,
    monkeypatch,
    language,
):
    (tmp_path / "shared").mkdir()
    sites = (site(name, node_limit=1, max_nodes_per_pilot=1) for name in ("east", "west"))
    lab = start_lab(trace(*sites), stores=1, gateways=1, shared=[str(tmp_path / "shared")])
    lab.towline("add-user", "ann", tmp_path / "ann")
    monkeypatch.setenv("TOWLINE_USER", "ann")
    command = [*build_drift(tmp_path / "in", language), "300"]
    job = LabJob(lab, tmp_path / "in", 4, command, tmp_path / "shared/hurry")
    job.suffer(lab.kill, lab.preempt)
    _, stdout, files = job.finish(tmp_path / "out")
    assert (stdout, files) == stock_run(tmp_path / "in", 4, command)


@pytest.mark.parametrize("moves", [False, True])
def test_what_a_step_leaves_in_shared_memory_is_refused_to_the_next_also_after_a_move(shared, moves):
    shared.site.readable = [str(shared.top / "bob")]
    shared.up()
    bob, gate = shared.add_user("bob"), shared.top / "bob/gate"
    script = f"""
        srun -n 2 sh -c 'echo 7 > /dev/shm/table.$SLURM_PROCID'; echo left > progress
        until [ -e {gate} ]; do sleep 0.1; done
        echo /dev/shm/table.*; srun -n 2 sh -c 'cat /dev/shm/table.$SLURM_PROCID || echo absent'"""
    (job,) = bob.submit(script, "--batch", ranks=2)
    bob.await_text(job, "left")
    if moves:
        bob("hold", job)
        wait_until(lambda: bob.status(job)["state"] == "queued")
        bob("release", job)
    gate.touch()
    assert bob.result(job).startswith("FAILED two ranks use /dev/shm/table.")
    assert bob("logs", job).stdout.startswith("/dev/shm/table.0 /dev/shm/table.1\n")


def test_a_fenced_job_may_give_its_own_files_another_owner_but_no_others(shared):
    """`tar` does so under root, and scripts give their results to a project's group."""
    shared.site.writable = ["~/scratch"]
    shared.up()
    bob, scratch = shared.add_user("bob"), shared.account / "scratch"
    own = "mkdir d; touch d/f; ln -s f d/l; tar cf a.tar --owner=1234 d; tar xf a.tar --same-owner && chgrp -R 1234 d"
    script = f"{own} && echo given; touch {scratch}/f; chgrp 1234 {scratch}/f 2>&1 | grep -c 'not permitted'"
    assert bob.result(*bob.submit(script, f"--env=TOWLINE_WRITABLE={scratch}")) == "given\n1\n"


def test_a_name_in_shared_memory_is_still_its_makers_after_a_move(shared):
    shared.site.readable = [str(shared.top / "bob")]
    shared.up()
    bob, gate = shared.add_user("bob"), shared.top / "bob/gate"
    script = f"""
        [ $PMI_RANK = 1 ] || {{ echo 7 > /dev/shm/table; echo made > progress; }}
        until [ -e {gate} ]; do sleep 0.1; done
        [ $PMI_RANK = 0 ] || {{ echo /dev/shm/t*e; rm -f /dev/shm/table; }}"""
    (job,) = bob.submit(script, "--ranks-per-cell=1", ranks=2)
    bob.await_text(job, "made")
    bob("hold", job)
    wait_until(lambda: bob.status(job)["state"] == "queued")
    bob("release", job), gate.touch()
    assert bob.result(job).startswith("FAILED two ranks use /dev/shm/table,")
    assert bob("logs", job).stdout == "/dev/shm/table\n"
