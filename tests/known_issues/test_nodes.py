"""Processes and files on nodes that run in this process, or under real proxies."""

import asyncio
import contextlib
import functools
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.files.nodes import running_job
from tests.files.test_restart_sets import FORTRAN, Watched, copies_after, series_at_marker
from tests.files.test_unobserved import build_with_path
from tests.image.node import Job
from tests.image.test_parking import hidden_pause_lasts
from tests.image.test_scripts import runs_itself_after
from tests.known_issues.runner import known_issue
from tests.pilot.test_moves import damage_store, started_with_data
from tests.support.rig import Rig
from towline.pilot.files import filters, tracer
from towline.pilot.image import owner
from towline.pilot.image.pids import PidTable, first_generation, next_generation
from towline.protocol.deployment import Timing
from towline.protocol.orders import CutStored, Exited, Started, TakeCut
from towline.store.api import StoreError


def in_a_loop(test):
    return functools.wraps(test)(lambda *args, **kwargs: asyncio.run(test(*args, **kwargs)))


@contextlib.asynccontextmanager
async def watched_job(path):
    async with running_job(path) as job:
        yield (watched := Watched(job))
        for task in watched.tasks:
            task.cancel()


@known_issue("state-like-series-loses-records")
@in_a_loop
async def test_a_series_of_only_two_versions_that_a_restart_reads_and_begins_anew_keeps_its_records(tmp_path):
    async with watched_job(tmp_path) as watched:
        runs = ("a--", "ab-"), ("c--", "cd-")
        return await copies_after(watched, runs, "echo {} > series", "cat series") == ["ab-"]


@known_issue("state-like-series-loses-records")
@in_a_loop
async def test_so_does_one_whose_records_shift_at_each_set(tmp_path):
    async with watched_job(tmp_path) as watched:
        return await copies_after(watched, [("a--", "ba-", "cba"), ("d--", "ed-")], "echo {} > series") == ["cba"]


@known_issue("restart-loses-buffered-records")
@in_a_loop
async def test_what_a_python_file_holds_back_is_in_the_capture_at_a_marker(tmp_path):
    async with running_job(tmp_path) as job:
        write = "(log := open('series', 'a')).write('record'); Path('done').write_text('1')"
        return await series_at_marker(job, write) == "record"


@known_issue("restart-loses-buffered-records")
@in_a_loop
async def test_so_is_a_line_that_fortran_holds_back(tmp_path):
    (source := tmp_path / "model.f90").write_text(FORTRAN.replace(", advance='no'", ""))
    subprocess.run(["gfortran", source, "-o", tmp_path / "model"], check=True)
    async with running_job(tmp_path) as job:
        return await series_at_marker(job, f"subprocess.run('{tmp_path}/model'); None") == "half\n"


@known_issue("restart-loses-buffered-records")
@in_a_loop
async def test_what_an_ofstream_holds_back_is_in_the_capture_at_a_marker(tmp_path):
    source = '#include <fstream>\nint main() { std::ofstream log("series"); log << "record"; std::ofstream("done"); }'
    subprocess.run(["g++", "-xc++", "-", "-o", tmp_path / "model"], input=source, text=True, check=True)
    async with running_job(tmp_path) as job:
        return await series_at_marker(job, f"subprocess.run('{tmp_path}/model'); None") == "record"


@known_issue("restart-loses-buffered-records")
@in_a_loop
async def test_so_is_what_a_process_holds_back_that_writes_no_part_of_the_set(tmp_path):
    async with running_job(tmp_path) as job:
        write = "(log := open('series', 'a')).write('record'); os.system('echo > done')"
        return await series_at_marker(job, write) == "record"


@known_issue("late-failure-leaves-torn-set")
@in_a_loop
async def test_a_marker_that_a_script_closes_for_a_killed_step_does_not_count_if_it_fails_later(tmp_path):
    script = "sleep 1; { sh -c 'echo half; kill -KILL $$'; } > marker; sleep 5; exit 1"
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a")
        run = rig.launch(await rig.spec(1, "sh", "-c", script, checkpoint="files", restart_marker="marker"), nodes)
        await run.report(Started)
        nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
        await run.report(Exited)
        return not run.reports(CutStored)


@known_issue("whole-set-before-an-exit-is-dropped")
@in_a_loop
async def test_a_whole_marker_counts_although_its_rank_fails_just_after_it(tmp_path):
    script = "sleep 1; echo whole > marker; sleep 0.5; exit 75"
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a")
        run = rig.launch(await rig.spec(1, "sh", "-c", script, checkpoint="files", restart_marker="marker"), nodes)
        await run.report(Started)
        nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
        await run.report(Exited)
        return bool(run.reports(CutStored))


@known_issue("unread-state-gets-needless-copy")
@in_a_loop
async def test_a_status_file_of_runs_with_two_sets_gets_no_copy(tmp_path):
    async with watched_job(tmp_path) as watched:
        return await copies_after(watched, ["12", "34"], "echo {} > status") == []


@known_issue("unread-state-gets-needless-copy")
@in_a_loop
async def test_nor_does_an_unread_state_that_shrinks_only_across_a_restart(tmp_path):
    async with watched_job(tmp_path) as watched:
        runs = ("aaaa", "bbbb", "cccc", "ddddd"), ("eeee", "ffff", "gggg", "hhhhh")
        return await copies_after(watched, runs, "echo {} > state") == []


@known_issue("slowly-changing-state-gets-needless-copy")
@in_a_loop
async def test_nor_does_a_lattice_whose_one_flipped_cell_flips_back_after_the_restart(tmp_path):
    async with watched_job(tmp_path) as watched:
        runs = ("aaaa", "baaa", "bbaa"), ("abaa", "abba")
        return await copies_after(watched, runs, "echo {} > state", "cat state") == []


@known_issue("rank-ahead-passes-for-early-start")
@in_a_loop
async def test_no_set_counts_while_a_rank_is_always_ahead_in_a_file_with_no_number(tmp_path):
    async with watched_job(tmp_path) as watched:
        ocean, ice = await watched.start(2, restart_marker="done")
        await ice.shell("echo 1 > ice")
        for step in (1, 2):
            await ice.shell(f"echo {step + 1} > ice")
            await ocean.shell(f"echo {step} > done")
        return watched.verdicts == [False, False]


@known_issue("rank-ahead-passes-for-early-start")
@in_a_loop
async def test_nor_while_it_is_always_ahead_in_numbered_files_of_which_the_markers_writer_has_none(tmp_path):
    async with watched_job(tmp_path) as watched:
        ocean, ice = await watched.start(2, restart_marker="done")
        await ice.shell("echo 1 > ice.1.nc")
        for step in (1, 2):
            await ice.shell(f"echo {step + 1} > ice.{step + 1}.nc; rm ice.{step}.nc")
            await ocean.shell(f"echo {step} > done")
        return watched.verdicts == [False, False]


@known_issue("step-with-socket-begins-again")
@in_a_loop
async def test_a_step_that_no_image_can_hold_is_not_repeated(tmp_path):
    code = "import socket, time; held = socket.create_server(('127.0.0.1', 0)); "
    code += "open('ready', 'w'); time.sleep(5)"
    options = {"checkpoint": "files", "restart_marker": "marker", "before": f'{sys.executable} -c "{code}"'}
    async with Rig(tmp_path) as rig:
        run = rig.launch(await rig.spec(1, "sh", "-c", "echo > marker; sleep 1", **options), await rig.add_nodes("a"))
        while not any(tmp_path.rglob("ready")):
            await asyncio.sleep(0.05)
        await run.cut()
        return run.reports(CutStored)[-1].of_step


@known_issue("step-with-socket-begins-again")
@in_a_loop
async def test_nor_is_such_an_after_step_once_the_ranks_last_set_is_saved(tmp_path):
    code = "import socket, time; held = socket.create_server(('127.0.0.1', 0)); open('ready', 'w'); time.sleep(8)"
    options = {"checkpoint": "files", "restart_marker": "marker", "after": f'{sys.executable} -c "{code}"'}
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a")
        run = rig.launch(await rig.spec(1, "sh", "-c", "echo > marker; sleep 1", **options), nodes)
        while not any(tmp_path.rglob("ready")):
            await asyncio.sleep(0.05)
        await run.cut()
        nodes[0].order(TakeCut(incarnation=run.incarnation, cut=2))
        await run.report(Exited)
        return any(report.of_step for report in run.reports(CutStored))


@known_issue("restart-drops-helper-with-socket")
@in_a_loop
async def test_a_helper_that_no_image_can_hold_is_there_after_a_restart(tmp_path):
    helper = "import socket, time; held = socket.create_server(('127.0.0.1', 0))\n"
    helper += "while True: open('alive', 'w').close(); time.sleep(0.1)"
    before = f'{sys.executable} -c "{helper}" >&- 2>&- & until [ -e alive ]; do sleep 0.1; done'
    script = "if [ -e marker ]; then rm alive; sleep 3; ls; else while :; do echo > marker; sleep 1; done; fi"
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a")
        spec = await rig.spec(1, "sh", "-c", script, before=before, checkpoint="files", restart_marker="marker")
        checkpoint = await (run := rig.launch(spec, nodes)).cut_ranks()
        await run.stop()
        return "alive" in await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited))


@known_issue("redirected-background-step-is-killed")
@in_a_loop
async def test_a_redirected_step_that_sleeps_for_longer_than_the_patience_ends_whole(tmp_path):
    async with Rig(tmp_path, timing=Timing(patience_s=2)) as rig:
        spec = await rig.spec(1, "sh", "-c", "(sleep 20; echo > result) >/dev/null 2>&1 &", after="ls")
        return "result" in await rig.printed(await rig.launch(spec, await rig.add_nodes("a")).report(Exited))


@known_issue("write-through-hard-link-misses-original")
@in_a_loop
async def test_a_write_through_a_link_to_a_file_outside_reaches_it_or_fails_the_job(tmp_path):
    async with running_job(tmp_path) as job:
        (rank,) = await job.start(1)
        with tempfile.NamedTemporaryFile(dir="/var/tmp") as original:
            printed = await rank.shell(f"ln {original.name} link; echo new >> link || true; cat {original.name}")
        return printed == "new\n" or bool(job.failures)


@known_issue("old-kernel-lets-raw-call-see-site")
@in_a_loop
async def test_a_raw_look_on_an_old_kernel_finds_the_jobs_copy_or_fails_the_job(tmp_path, monkeypatch):
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    async with running_job(tmp_path) as job:
        (job.inputs / "data").touch()
        finder = build_with_path(tmp_path, job.inputs / "data", "raw(SYS_stat, PATH, &status, 0) ?: status.st_size")
        (rank,) = await job.start(1)
        return await rank.shell(f"printf 1234567 > data; {finder} || echo $?") == "7\n" or bool(job.failures)


@known_issue("untraced-tool-sees-the-node")
@in_a_loop
async def test_a_static_program_that_cannot_be_traced_sees_the_ranks_first_account(tmp_path, monkeypatch):
    monkeypatch.setattr(tracer, "_ptrace", lambda *_: -1)
    async with running_job(tmp_path) as job:
        (rank,) = await job.start(1)
        owner.publish(Path(job.environment(0)["TOWLINE_RUN_DIR"]), 0, (4242, 4343))
        return await rank.shell("busybox id -u") == "4242\n"


@known_issue("many-nodes-share-process-ids")
def test_300_like_nodes_with_young_processes_give_out_different_ids_after_a_move():
    held = [first_generation(node) for node in range(300)]
    return len({PidTable(next_generation(node, held[-1], held)).program_pid(1000) for node in range(300)}) == 300


@known_issue("replaced-program-cannot-run-itself")
@in_a_loop
async def test_a_program_whose_file_was_replaced_runs_itself(tmp_path):
    return await runs_itself_after(tmp_path, "mv new old") == "version 1\n"


@known_issue("checkpoint-ends-undecoded-wait")
@in_a_loop
async def test_a_hand_written_wait_that_begins_as_a_cut_does_outlasts_it(tmp_path, monkeypatch):
    job = Job(tmp_path)
    try:
        return await hidden_pause_lasts(job, monkeypatch, 0)
    finally:
        await job.close()


@known_issue("move-builds-on-a-damaged-cut")
@in_a_loop
async def test_a_move_does_not_name_a_chunk_that_was_damaged_in_silence(tmp_path):
    (gates := tmp_path / "gates").mkdir()
    async with Rig(tmp_path) as rig:
        await (run := await started_with_data(rig, gates, ":")).cut()
        await damage_store(rig)
        try:
            await rig.fetch(await run.cut(stay_parked=True))
        except (AssertionError, StoreError) as error:
            return "lost a part of an earlier cut" in str(error)
        return True
