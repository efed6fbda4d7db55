"""What a job's spec asks of its proxies, and how its end is judged."""

import asyncio
import signal

import msgspec
import psutil
import pytest

from towline.protocol.causes import NodeFault, NodeUnavailable
from towline.protocol.jobs import Program, SuccessCheck
from towline.protocol.levels import LEVEL, Since
from towline.protocol.orders import Broken, CutFailed, CutStored, Exited, Started, TakeCut, Unpark
from towline.protocol.user_events import UserEvent


async def outcome(rig, spec, nodes):
    return await rig.launch(spec, nodes).report(Exited)


async def test_ranks_get_a_clean_environment(rig, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "hush")
    monkeypatch.setenv("SLURM_JOB_ID", "5")
    nodes = await rig.add_nodes("a")
    spec = await rig.spec(1, "env", member=17, cores_per_rank=2, env={"DEPTH": "4 km"})
    env = dict(line.split("=", 1) for line in (await rig.printed(await outcome(rig, spec, nodes))).splitlines())
    assert (env["TOWLINE_MEMBER"], env["DEPTH"], env["OMP_NUM_THREADS"]) == ("17", "4 km", "2")
    assert not {"AWS_SECRET_ACCESS_KEY", "SLURM_JOB_ID"} & set(env)


async def test_steps_programs_and_stdin_across_sites(two_sites, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    (inputs / "deck").write_text("from stdin\n")
    nodes = await two_sites.add_nodes("a", "b")
    steps = {"before": "echo once >> set-up; echo first", "after": "cat made.* > all; echo last"}
    spec = await two_sites.spec(2, "cat", inputs=inputs, stdin="deck", **steps)
    second = Program(ranks=2, argv=["sh", "-c", "tee made.$PMI_RANK < set-up"], executable="sh", source="site")
    exited = await outcome(two_sites, msgspec.structs.replace(spec, programs=[*spec.programs, second]), nodes)
    assert exited.failure is None
    assert await two_sites.printed(exited) == "first\nfrom stdin\nonce\nonce\nlast\n"
    assert (await two_sites.fetch(exited) / "all").read_text() == "once\nonce\n"


@pytest.mark.parametrize(
    ("argv", "options", "status", "words"),
    [
        (["sh", "-c", "[ $PMI_RANK = 0 ] && sleep 600; exit 3"], {}, 3, "rank 1 exited with status 3"),
        (["no-such-model"], {}, 127, "no-such-model could not be started at a"),
        (["true"], {"before": "false; echo unreached"}, 1, "the `before` step exited with status 1"),
        (["true"], {"after": "exit 4"}, 4, "the `after` step exited with status 4"),
        (["true"], {"stdin": "absent"}, 127, "absent is not in the working directory"),
        (["echo", "ABNORMAL END"], {"success": SuccessCheck(text="NORMAL END")}, 1, "is not in the job's stdout"),
        (["true"], {"success": SuccessCheck(text="END"), "before": "echo END"}, 1, "is not in the job's stdout"),
        (["touch", "STDOUT.0"], {"success": SuccessCheck(text="END", file="STDOUT.*")}, 1, "is not in STDOUT.*"),
        (["true"], {"success": SuccessCheck(text="END", file="STDOUT.*")}, 1, "no file matches STDOUT.*"),
    ],
)  # fmt: skip
async def test_failures_are_named(rig, argv, options, status, words):
    exited = await outcome(rig, await rig.spec(2, *argv, **options), await rig.add_nodes("a", "a"))
    assert words in exited.failure
    assert exited.exit_status == status
    assert "unreached" not in await rig.printed(exited)


@pytest.mark.parametrize("file", [None, "out/*.txt"])
async def test_success_is_found_on_any_node(rig, file):
    script = "[ $PMI_RANK = 0 ] || { mkdir out; seq 400000 | tee out/run.txt; }"
    spec = await rig.spec(2, "sh", "-c", script, success=SuccessCheck(text="399999", file=file))
    assert (await outcome(rig, spec, await rig.add_nodes("a", "a"))).failure is None


async def test_success_is_found_in_stderr(rig):
    spec = await rig.spec(1, "sh", "-c", "echo STOP NORMAL END >&2", success=SuccessCheck(text="NORMAL END"))
    assert (await outcome(rig, spec, await rig.add_nodes("a"))).failure is None


async def test_only_what_the_job_wrote_to_a_file_shows_success(rig, tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "model.log").write_text("step 1\nNORMAL END\n")
    nodes, check = await rig.add_nodes("a", "a"), SuccessCheck(text="NORMAL END", file="model.log*")
    succeeds = {
        "cat model.log": False,
        "mv model.log model.log.old; echo step 1 > model.log": False,
        "touch model.log": False,
        "mv model.log model.log.old; touch model.log.old": False,
        "echo step 1 >> model.log": False,
        "echo ABNORMAL END > model.log": False,
        "echo FATAL 1<> model.log": False,
        "mv model.log model.log.1; echo rotated >> model.log.1": False,
        "ln model.log model.log.latest; echo FATAL >> model.log": False,
        "printf 'step 1\\nNORMAL END\\n' 1<> model.log": True,
        "printf 'step 1\\nNORMAL END\\n' > model.log.2; touch -r model.log model.log.2": True,
        "echo NORMAL END >> model.log": True,
        "printf 'step 1\\nNORMAL END\\n' > model.log": True,
        "printf 'step 100\\nNORMAL END' > model.log": True,
    }
    for script, expected in succeeds.items():
        spec = await rig.spec(2, "sh", "-c", f"[ $PMI_RANK = 0 ] || {{ {script}; }}", inputs=inputs, success=check)
        assert ((await outcome(rig, spec, nodes)).failure is None) == expected, script


@pytest.mark.parametrize("level", [Since.SUCCESS_AFTER_START - 1, LEVEL])
@pytest.mark.parametrize("rank", [0, 1])
async def test_a_copy_of_an_old_log_shows_no_success(rig, tmp_path, rank, level):
    is_old_job = level < Since.SUCCESS_AFTER_START  # today any words count as a copy, once an old log has been read
    (inputs := tmp_path / "inputs").mkdir()
    for log in (inputs / "old.log", inputs / "model.log.1", tmp_path / "elsewhere.log"):
        log.write_text("step 1\nNORMAL END\n")
    (inputs / "model.log.long").write_text("start\n" * 20 + "step 1\nNORMAL END\n")
    (inputs / "model.log.status").write_text("NORMAL END\n")
    nodes, check = await rig.add_nodes("a", "a"), SuccessCheck(text="NORMAL END", file="model.log*")
    model = "printf 'step 1\\nNORMAL END\\n' > model.log"
    succeeds = {
        "cp old.log model.log": False,
        "cp model.log.1 model.log.2; echo step 1 > model.log.1": False,
        "echo restarted > model.log; cat old.log >> model.log; echo step 2 >> model.log": False,
        "sed -i s/x/y/ model.log.1": False,
        f"cat {tmp_path}/elsewhere.log > model.log": False,
        "cp old.log model.log; echo NORMAL END >> model.log": is_old_job,
        "tail -n 2 model.log.long > model.log; echo FATAL >> model.log": False,
        "sed -i 1d model.log.long": False,
        "tail -n 2 model.log.long > model.log; echo step 1 >> model.log; echo NORMAL END >> model.log": is_old_job,
        f"grep END model.log.long; {model}": is_old_job,
        model: True,
        f"{model}; sleep 0.05; cmp old.log model.log": True,
        "grep END model.log.status; echo NORMAL END > model.log.status": is_old_job,
    }
    for script, expected in succeeds.items():
        spec = await rig.spec(
            2, "sh", "-c", f"[ $PMI_RANK != {rank} ] || {{ {script}; }}", inputs=inputs, success=check
        )
        launch = rig.plan(spec, nodes)
        launch.level = level
        run = rig.send(launch, nodes)
        assert ((await run.report(Exited)).failure is None) == expected, script
        await run.stop()


@pytest.mark.parametrize(("warned", "cause"), [(True, NodeUnavailable), (False, NodeFault)])
async def test_a_rank_killed_from_outside_has_not_failed(rig, warned, cause):
    [node] = await rig.add_nodes("a")
    run = rig.launch(await rig.spec(1, "sleep", "600"), [node])
    await run.report(Started)
    [rank] = [child for child in psutil.Process(node.process.pid).children(recursive=True) if child.name() == "sleep"]
    rank.kill()
    if warned:
        node.process.send_signal(signal.SIGTERM)
    broken = await run.report(Broken)
    assert (type(broken.cause), broken.cause.node) == (cause, run.launch.nodes[0].name)
    assert not run.reports(Exited)


async def test_a_signal_reaches_the_ranks_once_whichever_checkpoint_they_resume_from(rig):
    script = "trap 'echo got it' USR1; trap 'exit 0' USR2; echo up; while :; do sleep 0.05; done"
    spec, nodes = await rig.spec(2, "sh", "-c", script), await rig.add_nodes("a", "a")

    async def cut_once(run, printed):
        while await rig.printed(stored := await run.cut()) != printed:
            await asyncio.sleep(0.05)
        return stored

    def event(number):
        return UserEvent(key=number.name, what=number.name, sent_at=0.0, state="tied", signal=number)

    async def send(run, *numbers):
        """Returns the checkpoint that they are tied to."""
        stored = await run.cut(stay_parked=True)
        unpark = Unpark(incarnation=run.incarnation, cut=run.reports(CutStored)[-1].cut, events=[*map(event, numbers)])
        run.nodes[0].order(unpark, unpark)
        return stored

    run = rig.launch(spec, nodes)
    await run.report(Started)
    await cut_once(run, "up\n" * 2)
    tied_to = await send(run, signal.SIGUSR1)
    await send(run, signal.SIGUSR1)
    after = await cut_once(run, "up\ngot it\n" * 2)
    for checkpoint, events in ((tied_to, [event(signal.SIGUSR1)]), (after, [])):
        await run.stop()
        launch = rig.plan(spec, nodes, resume=checkpoint)
        launch.events = events
        run = rig.send(launch, nodes)
        await cut_once(run, "up\ngot it\n" * 2)
        await send(run, signal.SIGUSR2)
        assert await rig.printed(await run.report(Exited)) == "up\ngot it\n" * 2


async def test_a_move_does_not_wait_for_a_periodic_cut_that_is_being_written(two_sites):
    rig = two_sites
    run = rig.launch(await rig.spec(2, "sleep", "600"), await rig.add_nodes("a", "a"))
    await run.report(Started)
    await run.cut(copy_to=["b"])
    (store := rig.daemons["store-b-0"]).send_signal(signal.SIGSTOP)
    try:
        run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=2, copy_to=["b"]))
        await asyncio.sleep(0.3)
        run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=3, copy_to=["a"], stay_parked=True))
        stored = await run.report(CutStored, lambda report: report.cut == 3)
    finally:
        store.send_signal(signal.SIGCONT)
    assert stored.sites == ["a"]
    assert [report.cut for report in run.reports(CutStored | CutFailed)] == [1, 3]
