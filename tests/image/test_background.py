"""What a rank leaves in the background is waited for as its launcher would, and never killed in silence."""

import asyncio
import shutil
import sys

import pytest

from tests.support.rig import Rig
from towline.protocol.jobs import Stored
from towline.protocol.orders import CutFailed, CutStored, Exited, Lingering, TakeCut

QUIET = "exec >/dev/null 2>&1; "
MONITOR = "while :; do sleep 0.1; done"
WAIT = "until [ -e {} ]; do sleep 0.05; done".format


@pytest.fixture
async def rig(tmp_path):
    async with Rig(tmp_path / "rig") as rig:
        yield rig


async def run(rig, script, ranks=1, **options):
    spec = await rig.spec(ranks, "sh", "-c", script, **options)
    return await rig.launch(spec, await rig.add_nodes(*"a" * ranks)).report(Exited)


@pytest.mark.parametrize("options", [{}, {"max_time_s": 9999}, {"checkpoint": "files"}])
async def test_work_is_waited_for_whatever_its_name_directory_or_use_of_the_processor(rig, tmp_path, options):
    (inputs := tmp_path / "inputs").mkdir()
    shutil.copy("/bin/sh", inputs / "sleep")
    script = QUIET + "here=$PWD; (cd /; sleep 2; echo a > $here/a) & ./sleep -c 'sleep 1; echo b > b' &"
    script += """ perl -e '$0 = "tail -f"; sleep 3; open F, ">c"; print F "c\\n"' &"""
    exited = await run(rig, script, inputs=inputs, before="sleep 999 >&- 2>&- &", after="cat a b c", **options)
    assert (exited.failure, await rig.printed(exited)) == (None, "a\nb\nc\n")


@pytest.mark.parametrize("quiet", [QUIET, ""], ids=["redirected", "holding the output"])
async def test_one_that_outlasts_the_limit_fails_the_job_for_good_and_the_files_are_kept(rig, quiet):
    exited = await run(rig, f"{quiet}echo made > result; ({MONITOR}) &", linger_s=1, after="touch never")
    assert "sh still ran in the background 1 s after" in exited.failure and exited.cause.is_final
    assert [path.name for path in (await rig.fetch(exited)).iterdir()] == ["result"]


async def test_the_limit_begins_when_every_rank_has_exited(rig):
    script = QUIET + f"if [ $PMI_RANK = 0 ]; then sleep 4; touch done; else ({WAIT('done')}; echo late > late) & fi"
    exited = await run(rig, script, ranks=2, linger_s=3, after="cat late")
    assert (exited.failure, await rig.printed(exited)) == (None, "late\n")


@pytest.mark.parametrize(
    ("script", "options"),
    [(QUIET, {"linger_s": 0}), ("", {"linger_s": 0}), (QUIET, {"mpi": "openmpi4"})],
    ids=["linger 0", "holding the output", "Open MPI"],
)
async def test_where_none_is_waited_for_it_is_killed_and_named(rig, script, options):
    exited = await run(rig, f"""{script}perl -e '$0 = "monitor"; mkdir "up"; sleep' & {WAIT("up")}""", **options)
    assert (exited.failure, exited.killed) == (None, "monitor")


async def test_a_helper_of_the_before_step_is_not_waited_for_even_with_a_title_and_after_a_move(rig, tmp_path):
    before = f"""perl -e '$0 = "helper"; mkdir "up"; sleep' >&- 2>&- & {WAIT("up")}"""
    script = QUIET + f"({WAIT(tmp_path / 'go')}) &"
    spec, nodes = await rig.spec(1, "sh", "-c", script, before=before, linger_s=60), await rig.add_nodes("a")
    await (first := rig.launch(spec, nodes)).report(Lingering)
    checkpoint = await first.cut()
    (tmp_path / "go").touch()
    endings = [await first.report(Exited)]
    await first.stop()
    endings.append(await rig.launch(spec, nodes, checkpoint).report(Exited))
    assert [(each.failure, each.killed) for each in endings] == [(None, "helper")] * 2


async def test_a_lone_sleep_or_tail_is_not_waited_for_even_after_a_move_and_the_tail_copies_everything(rig, tmp_path):
    script = "touch log; sleep 9999 & tail -n +1 -f log > copy & tail ---disable-inotify -n +1 -F log 2>&- & "
    script += f"touch {tmp_path}/ready; {WAIT(tmp_path / 'go')}; seq 3 >> log"
    spec = await rig.spec(1, "sh", "-c", script, linger_s=60, env={"TOWLINE_WRITABLE": str(tmp_path)})
    first = rig.launch(spec, nodes := await rig.add_nodes("a"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await first.cut()
    await first.stop()
    (tmp_path / "go").touch()
    exited = await rig.launch(spec, nodes, checkpoint).report(Exited)
    assert (exited.failure, exited.killed) == (None, "sleep, tail")
    assert await rig.printed(exited) == (await rig.fetch(exited) / "copy").read_text() == "1\n2\n3\n"


async def test_moves_do_not_begin_the_wait_anew(rig):
    spec = await rig.spec(1, "sh", "-c", f"{QUIET}({MONITOR}) &", linger_s=2)
    nodes, checkpoint = await rig.add_nodes("a"), None
    for _ in range(20):
        run = rig.launch(spec, nodes, checkpoint)
        await run.report(Lingering | Exited)
        await asyncio.sleep(0.6)
        nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
        if isinstance(report := await run.report(CutStored | Exited), Exited):
            break
        checkpoint = Stored(root=report.root, sites=report.sites)
        await run.stop()
    assert checkpoint and "still ran in the background" in report.failure


async def test_work_that_no_image_can_hold_is_waited_for_all_the_same(rig, tmp_path):
    code = "import os, socket, time\nheld = socket.create_server(('127.0.0.1', 0)); os.mkdir('up')\n"
    code += f"while not os.path.exists('{tmp_path}/go'): time.sleep(0.05)\nos.mkdir('sent')"
    spec = await rig.spec(1, "sh", "-c", f'{QUIET}{sys.executable} -c "{code}" & {WAIT("up")}', after="ls")
    await (run := rig.launch(spec, await rig.add_nodes("a"))).report(Lingering)
    run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
    assert not (await run.report(CutFailed)).lasting
    (tmp_path / "go").touch()
    assert await rig.printed(await run.report(Exited)) == "sent\nup\n"


@pytest.mark.parametrize("options", [{}, {"mpi": "openmpi4"}], ids=["MPICH", "Open MPI"])
@pytest.mark.parametrize(
    "start",
    [
        "tail -n +1 -f log | sort > copy &",
        "exec > >(cat > copy); tail -n +1 -f log &",
        "timeout 999 tail -n +1 -f log | while read line; do echo $line; done > copy & sleep 999 &",
    ],
    ids=["pipeline", "the script's own filter", "timeout"],
)
async def test_what_only_waits_for_a_tail_gets_to_finish_once_all_work_is_done(rig, start, options):
    script = f"touch log; {start} (sleep 2; seq 3 >> log) &"
    spec = await rig.spec(1, "bash", "-c", script, after="cat copy", linger_s=20, **options)
    exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
    assert (exited.failure, await rig.printed(exited)) == (None, "1\n2\n3\n") and "tail" in exited.killed


async def test_a_sleep_that_a_script_waits_for_is_not_cut_short(rig):
    script = QUIET + "(x=$(exec sleep 999); touch early) & echo"
    exited = await run(rig, script, linger_s=3)
    assert "still ran in the background" in exited.failure and not list((await rig.fetch(exited)).iterdir())


@pytest.mark.parametrize(
    "start", ["tail ---disable-inotify -F log > copy 2>&- &", "touch log; tail ---disable-inotify -f < log > copy &"]
)
async def test_a_lone_tail_copies_a_file_that_came_late_and_its_own_input(rig, start):
    exited = await run(rig, f"{start} sleep 0.3; seq 3 >> log")
    assert (exited.failure, (await rig.fetch(exited) / "copy").read_text()) == (None, "1\n2\n3\n")


async def test_a_ranks_watchdog_takes_no_action_when_its_tail_is_ended(rig):
    loop = "while read line; do echo $line >>copy; done"
    script = f"touch log restart; tail -n +1 -f log | {{ {loop}; rm restart; }} & seq 3 >>log"
    spec = await rig.spec(1, "bash", "-c", script, after="cat copy; echo rest*", linger_s=60)
    exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
    assert (exited.failure, await rig.printed(exited)) == (None, "1\n2\n3\nrestart\n")


async def test_but_a_filter_may_act_on_the_end_that_timeout_would_bring(rig):
    summarise = "{ while read line; do last=$line; done; echo $last >summary; }"
    script = f"touch log; timeout 999 tail -n +1 -f log | {summarise} & seq 3 >>log"
    spec = await rig.spec(1, "bash", "-c", script, after="cat summary", linger_s=60)
    exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
    assert (exited.failure, await rig.printed(exited)) == (None, "3\n")
