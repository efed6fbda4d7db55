"""Steps that a batch script launches, on real proxies at two sites."""

import asyncio
import contextlib
import os
import random
import sys
import uuid
from pathlib import Path

import msgspec
import psutil
import pytest

from tests.pilot.test_moves import follow
from tests.support import legs
from towline.pilot.image.restore import read_nodes
from towline.pilot.node.scripts import saved_steps
from towline.protocol.jobs import Stored
from towline.protocol.orders import BetweenSteps, Broken, CutFailed, CutStored, Exited, Started, TakeCut
from towline.protocol.snapshot import Snapshot


async def batch(rig, slots, script, inputs=None, **options):
    return await rig.spec(slots, "bash", "-c", script, inputs=inputs, batch=True, **options)


async def outcome(rig, slots, script, inputs=None, sites="ab", **options):
    spec = await batch(rig, slots, script, inputs, **options)
    exited = await rig.launch(spec, await rig.add_nodes(*sites)).report(Exited)
    return exited, await rig.printed(exited), await rig.printed(exited, "stderr")


async def running_steps(rig, checkpoint):
    reader = rig.store.reader(checkpoint.sites)
    saved = msgspec.msgpack.decode(await reader.get_manifest(checkpoint.root), type=Snapshot).parts.get(
        saved_steps.PART
    )
    return len((await saved_steps.read(saved, reader, leads=False)).running) if saved else 0


async def through_restarts(rig, spec, seed, longest_s=0.25, on_cut=lambda width: None):
    """Cuts and restarts the job until it ends. Returns its end, and how many steps ran at each cut."""
    chance, nodes = random.Random(seed), await rig.add_nodes("a", "a", "b")
    checkpoint, widths = None, []
    while True:
        run = rig.launch(spec, chance.sample(nodes, chance.randint(1, 3)), checkpoint)
        await run.report(Started)
        await asyncio.sleep(chance.uniform(0, longest_s))
        is_move = chance.random() < 0.5
        run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1, stay_parked=is_move))
        answer = await run.report(CutStored | CutFailed | Exited)
        if isinstance(answer, Exited):
            return answer, widths
        assert isinstance(answer, CutStored), str(answer.cause)
        checkpoint = Stored(root=answer.root, sites=answer.sites)
        widths.append(await running_steps(rig, checkpoint))
        on_cut(widths[-1])
        await asyncio.sleep(0 if is_move else chance.uniform(0, longest_s))  # work that a kill makes it do again
        assert not run.reports(Broken)
        await run.stop()


@pytest.mark.parametrize("seed", [1, 2])
async def test_cuts_anywhere_give_the_same_bytes(two_sites, tmp_path, seed):
    gates = [("one", 1), ("two", 0), ("three", 2)]  # the script passes each only after a cut with so many steps

    def open_gate(width):
        if gates and gates[0][1] == width:
            (tmp_path / gates.pop(0)[0]).touch()

    spec = await two_sites.spec(8, "./job.sh", inputs=legs.prepare(tmp_path / "in", gates=tmp_path), batch=True)
    exited, widths = await through_restarts(two_sites, spec, seed, on_cut=open_gate)
    assert exited.failure is None
    assert (await two_sites.printed(exited), legs.made_in(await two_sites.fetch(exited))) == legs.expected(8)
    assert set(widths) == {0, 1, 2}


async def test_input_and_output_roll_back_with_slow_readers_and_writers(two_sites):
    slowly = "while head -c 600000 >$TMPDIR/$0; [ -s $TMPDIR/$0 ]; do cat $TMPDIR/$0; sleep 0.05; done"
    script = f"""
        seq 900000 | srun -n 3 sh -c 'sh -c "$0" in.$PMI_RANK | cksum >sum.$PMI_RANK' '{slowly}'
        mpiexec -n 3 sh -c 'seq 300000 | sed "s/^/$PMI_RANK /"' | sh -c '{slowly}' out >lines
        seq 900000 | cksum | cat - sum.? | uniq -c | awk '{{print $1}}'
        sort -s -k 1,1 lines | cmp - <(for rank in 0 1 2; do seq 300000 | sed "s/^/$rank /"; done) && echo whole
        rm lines
    """
    exited, widths = await through_restarts(two_sites, await batch(two_sites, 3, script), seed=3, longest_s=0.6)
    assert (exited.failure, await two_sites.printed(exited)) == (None, "4\nwhole\n")
    assert 1 in widths


async def test_a_failed_step_gives_its_status_to_the_script(two_sites, tmp_path):
    script = """
        ABORT_AT=1 srun ./legs a 1000 1 >/dev/null 2>&1; echo abort $?
        srun sh -c 'sleep 0.$((3 - PMI_RANK)); touch late.$PMI_RANK; exit $PMI_RANK'; echo highest $? late.*
        srun -K sh -c '[ $PMI_RANK = 3 ] && exit 5; sleep 1000'; echo first $?
        srun sh -c '[ $PMI_RANK = 3 ] && exit 6; ./legs a 1000 1'; echo before MPI $?
        srun -n 1 sh -c 'kill -SEGV $$'; echo crash $?
        srun -n 1 ./absent; echo absent $?
        srun -n 5 true; echo too wide $?
        srun -n 2 legs a 1 0
    """
    exited, stdout, stderr = await outcome(two_sites, 4, script, legs.prepare(tmp_path / "in"))
    assert exited.failure is None
    assert stdout.splitlines() == [
        *("abort 7", "highest 3 late.0 late.1 late.2 late.3", "first 5", "before MPI 6", "crash 139", "absent 2"),
        *("too wide 1", legs.leg("a", 2, rounds=1)[0].strip()),
    ]
    assert "srun: error: rank 3 of `srun sh` exited with status 5\n" in stderr
    assert "./absent: No such file or directory" in stderr


async def test_a_step_with_a_failed_task_can_still_be_moved(two_sites, tmp_path):
    gate, seen = tmp_path / "gate", []

    def open_gate(width):
        seen.append(width)
        if seen.count(1) > 2:
            gate.touch()

    script = f"srun sh -c '[ $PMI_RANK = 1 ] && exit 4; until [ -e {gate} ]; do sleep 0.1; done; echo done'; echo $?"
    exited, widths = await through_restarts(two_sites, await batch(two_sites, 3, script), seed=4, on_cut=open_gate)
    assert (exited.failure, await two_sites.printed(exited)) == (None, "done\ndone\n4\n")
    assert widths.count(1) > 1


async def test_a_rank_that_its_own_step_kills_gives_the_script_a_status(two_sites):
    tasks = "[ $PMI_RANK = 1 ] && exec timeout -s KILL 0.1 sleep 1000; for i in $(seq 20); do sleep 0.1; done; echo on"
    script = f"srun sh -c '{tasks}'; echo $?; mpiexec -n 1 sh -c 'kill -KILL $$'; echo $?"
    exited, _ = await through_restarts(two_sites, await batch(two_sites, 3, script), 0)
    assert await two_sites.printed(exited) == "on\non\n137\n137\n"


async def test_a_rank_that_is_killed_from_outside_is_no_failure_of_its_step(two_sites):
    spec = await batch(two_sites, 2, "srun sleep 1000; echo $?")
    run = two_sites.launch(spec, nodes := await two_sites.add_nodes("a", "b"))
    proxy, ranks = psutil.Process(nodes[1].process.pid), []
    while not ranks:
        await asyncio.sleep(0.05)
        with contextlib.suppress(psutil.NoSuchProcess):
            ranks = [each for each in proxy.children(recursive=True) if each.name() == "sleep"]
    ranks[0].kill()
    assert "rank 1 of `srun sleep` was killed by signal 9" in (await run.report(Broken)).cause.text
    assert not run.reports(Exited)


async def test_ranks_take_over_the_launchers_settings(two_sites):
    script = """
        mkdir -p deep/er && cd deep && umask 027 && ulimit -S -s 4096 && export TEXT=$'a b\\n\\xff' TMPDIR=$PWD
        greet() { echo hello; }; export -f greet
        show='echo $(basename $PWD) $(umask) $(ulimit -s) $(printf %s "$TEXT" | od -An -tx1) $(greet) ${TMPDIR##*/} $0'
        srun -l bash -c "$show" '' | sort
        srun -n 1 -D er -o ../log bash -c "$show; echo said >&2" 'x  y'; cat ../log
        echo input | mpiexec -l -n 1 cat : -n 1 sh -c 'cat; echo $PMI_RANK of $PMI_SIZE' | sort
    """
    exited, stdout, stderr = await outcome(two_sites, 2, script)
    shown = "0027 4096 61 20 62 0a ff hello deep"
    assert (exited.failure, stderr) == (None, "")
    assert stdout == f"0: deep {shown}\n1: deep {shown}\ner {shown} x y\nsaid\n[0] input\n[1] 1 of 2\n"


async def test_srun_waits_for_free_slots_and_mpiexec_does_not(two_sites):
    script = """
        srun -n 3 sh -c 'touch begun; until [ -e beside ]; do sleep 0.05; done; sleep 0.3; touch ended.$PMI_RANK' &
        until [ -e begun ]; do sleep 0.05; done
        srun -n 2 sh -c 'echo ended.*' &
        mpiexec -n 6 touch beside
        wait
    """
    exited, stdout, _ = await outcome(two_sites, 4, script)
    assert (exited.failure, stdout) == (None, "ended.0 ended.1 ended.2\n" * 2)


async def test_a_step_ends_with_its_launcher_and_gets_its_signals(two_sites):
    script = """
        await() { until [ -e $1.0 -a -e $1.1 ]; do sleep 0.05; done; }
        timeout 0.5 srun sleep 1000; echo $?
        mpiexec yes | head -n 1
        srun sh -c 'touch a.$PMI_RANK; exec sleep 1000' & await a; kill -KILL $!
        srun sh -c 'trap "echo told; exit 0" USR1; touch b.$PMI_RANK; while :; do sleep 0.05; done' 2>/dev/null &
        await b; kill -USR1 $!; wait $!; echo $?
    """
    exited, stdout, _ = await outcome(two_sites, 2, script)
    assert (exited.failure, stdout) == (None, "124\ny\ntold\ntold\n0\n")


@pytest.mark.parametrize(
    ("launcher", "expected"),
    [("srun -X", "saved\n0\n"), ("SLURM_DISABLE_STATUS=1 srun", "saved\n0\n"), ("srun", "137\n")],
)
async def test_an_interrupt_reaches_the_ranks_if_srun_shows_no_status(two_sites, launcher, expected):
    script = f"""
        set -m
        {launcher} -n 1 sh -c 'trap "echo saved; exit 0" INT; touch up; while :; do sleep 0.05; done' 2>/dev/null &
        until [ -e up ]; do sleep 0.05; done; kill -INT $!; wait $!; echo $?
    """
    assert (await outcome(two_sites, 2, script))[1] == expected


async def test_background_processes_are_killed_under_srun_and_awaited_under_mpiexec(two_sites):
    script = """
        srun sh -c 'tail -f /dev/null & until [ "$(cat /proc/$!/comm)" = tail ]; do sleep 0.01; done'
        mpiexec -n 1 sh -c '(sleep 0.3; echo late) &'
        srun sh -c 'touch up.$PMI_RANK; exec sleep 1000' &
        until [ -e up.0 -a -e up.1 ]; do sleep 0.05; done
    """
    exited, stdout, _ = await outcome(two_sites, 2, script)
    assert (exited.failure, stdout) == (None, "late\n")
    assert {"tail", "srun"} <= set(exited.killed.split(", "))


async def test_a_steps_ranks_can_spawn(two_sites):
    child = "from mpi4py import MPI; p = MPI.Comm.Get_parent(); p.gather(MPI.COMM_WORLD.rank, 0); p.Disconnect()"
    parent = (
        "import sys; from mpi4py import MPI; w = MPI.COMM_WORLD;"
        "c = w.Spawn(sys.executable, ['-c', sys.argv[1]], 2, root=1);"
        "got = c.gather(None, MPI.PROC_NULL if w.rank else MPI.ROOT); w.rank or print(got); c.Disconnect()"
    )
    script = f'for turn in 1 2; do mpiexec -n 2 {sys.executable} -c "{parent}" "{child}"; done'
    exited, stdout, stderr = await outcome(two_sites, 2, script)
    assert (exited.failure, stdout) == (None, "[0, 1]\n" * 2), stderr


@pytest.mark.parametrize(
    ("script", "text"),
    [
        ("srun --gres=gpu:1 true", "`srun --gres=gpu:1 true`, but Towline's srun does not take the flag --gres"),
        ("srun -n 1 srun true", "rank 0 of `srun srun` ran srun"),
        ("{queue}/sbatch --wait next.sh", "sbatch"),
        ("PATH={queue}:$PATH; echo 7 | xargs scancel", "scancel"),
    ],
)
async def test_what_cannot_be_honoured_fails_the_job_and_reaches_no_queue(rig, tmp_path, script, text):
    (queue := tmp_path / "queue").mkdir()
    for name in ("sbatch", "scancel"):
        (queue / name).write_text("#!/bin/sh\necho reached\n")
        (queue / name).chmod(0o755)
    exited, stdout, _ = await outcome(rig, 2, script.format(queue=queue) + "; echo went on", sites="a")
    assert text in exited.failure and stdout == ""


async def test_a_launcher_is_stood_in_for_by_its_full_path_and_in_other_steps(two_sites, tmp_path):
    (real := tmp_path / "mpirun").write_text("#!/bin/sh\necho reached\n")
    real.chmod(0o755)
    options = {"before": f"{real} -np 2 printenv PMI_SIZE", "after": f"env -i {real} -np 3 /bin/sh -c 'echo $PMI_SIZE'"}
    spec = await two_sites.spec(2, "echo", "rank", **options)
    exited = await two_sites.launch(spec, await two_sites.add_nodes("a", "b")).report(Exited)
    assert (exited.failure, await two_sites.printed(exited)) == (None, "2\n2\nrank\nrank\n3\n3\n3\n")


async def test_a_boundary_tells_how_much_of_the_files_has_changed(two_sites):
    write = "head -c 1000000 /dev/urandom"
    leg = f"for turn in 1 2 3; do {write} >restart.$PMI_RANK; done; {write} >scratch.$PMI_RANK"
    spec = await batch(two_sites, 2, f"srun sh -c '{leg}'; rm scratch.*; srun true", checkpoint="files")
    run = two_sites.launch(spec, await two_sites.add_nodes("a", "b"))
    await run.report(BetweenSteps)
    await run.cut()
    assert (await run.report(BetweenSteps, lambda boundary: boundary.changed_bytes)).changed_bytes == 2_000_000


async def test_a_rank_is_named_after_its_slot(two_sites):
    script = """
        srun -n 1 sh -c 'touch up; until [ -e done ]; do sleep 0.05; done' &
        until [ -e up ]; do sleep 0.05; done
        srun -n 1 env -i sh -c 'hostname; getent hosts rank-0 >/dev/null && echo known'; touch done; wait
        mpiexec -n 3 hostname | sort
    """
    assert (await outcome(two_sites, 2, script))[1].split() == ["rank-1", "known", "rank-0", "rank-0-0-1", "rank-1"]


@pytest.mark.parametrize("checkpoint", ["files", "process"])
async def test_a_cut_can_wait_for_the_boundary_between_two_steps(two_sites, tmp_path, checkpoint):
    rig, gate = two_sites, tmp_path / "gate"
    script = f"srun sh -c 'echo one; until [ -e {gate} ]; do sleep 0.05; done'; srun echo two"
    spec, nodes = await batch(rig, 2, script, checkpoint=checkpoint), await rig.add_nodes("a", "b")
    run = rig.launch(spec, nodes)
    boundary = await run.report(BetweenSteps)
    assert boundary.memory_bytes > 0 and boundary.waits_for_cut == (checkpoint == "files")
    if boundary.waits_for_cut:
        await run.cut()
    while not await follow(rig, run, {}):
        pass
    cutting = asyncio.ensure_future(run.cut(stay_parked=True, boundary_within_s=600))
    await asyncio.sleep(0.5)
    gate.touch()
    saved = await cutting
    await run.stop()
    assert (await running_steps(rig, saved), await rig.printed(saved)) == (0, "one\none\n")
    assert run.reports(CutStored)[-1].size_bytes < 4_000_000  # with copies of bash and the C library

    run = rig.launch(spec, nodes[::-1], saved)
    assert await rig.printed(await run.report(Exited)) == "one\none\ntwo\ntwo\n"


@pytest.mark.parametrize(("is_moved", "by_before"), [(False, False), (True, False), (True, True)])
async def test_a_file_left_in_shared_memory_is_never_missed_in_silence(two_sites, tmp_path, is_moved, by_before):
    rig, gate, name = two_sites, tmp_path / "gate", f"/dev/shm/left-{uuid.uuid4()}"
    script = f"echo made; until [ -e {gate} ]; do sleep 0.05; done; srun -n 1 ls {name} || true"
    make = f"touch {name}"
    spec = await (batch(rig, 2, script, before=make) if by_before else batch(rig, 2, f"srun -n 1 {make}; {script}"))
    nodes = await rig.add_nodes("a", "b")
    run = rig.launch(spec, nodes)
    await run.report(Started)
    while not await follow(rig, run, {}):
        pass
    if is_moved:
        checkpoint = await run.cut(stay_parked=True)
        await run.stop()
        run = rig.launch(spec, nodes[::-1], checkpoint)
    gate.touch()
    assert name in (await run.report(Exited)).failure


async def test_many_steps_leave_nothing_behind(two_sites, tmp_path):
    """In the run directory, in the proxies' descriptors, or in a checkpoint."""
    rig = two_sites
    script = f"""
        for gate in 3 30; do
            for turn in $(seq $gate); do echo x | srun ./legs a 1 0 >log; done
            echo $gate; until [ -e {tmp_path}/$gate ]; do sleep 0.05; done
        done
    """
    nodes, counts = await rig.add_nodes("a", "a", "b"), []
    run = rig.launch(await batch(rig, 3, script, legs.prepare(tmp_path / "in")), nodes)
    await run.report(Started)
    for seen_bytes, gate in ((0, "3"), (2, "30")):
        while not await follow(rig, run, {0: (seen_bytes, 0)}):
            pass
        reader = rig.store.reader((checkpoint := await run.cut()).sites)
        parts = msgspec.msgpack.decode(await reader.get_manifest(checkpoint.root), type=Snapshot).parts
        assert (await read_nodes(reader, parts["images"])).manifests.keys() == {0}
        steps = await saved_steps.read(parts.pop(saved_steps.PART), reader, leads=True)
        assert parts.keys() == {"files", "images"} and not steps.running and len(steps.records) < 50  # only their count
        tops = [Path(node.joins[0].info.endpoint.address.removeprefix("unix:")).parent for node in nodes]
        files = sum(len(list(top.glob("*/*"))) for top in tops)
        counts.append((files, sum(len(os.listdir(f"/proc/{node.process.pid}/fd")) for node in nodes)))
        (tmp_path / gate).touch()
    assert all(late < early + 20 for early, late in zip(*counts, strict=True)), counts


async def test_what_the_script_leaves_running_is_gone_before_the_after_step(two_sites):
    script = """
        srun sh -c 'while :; do echo $PMI_RANK >>log; touch up.$PMI_RANK; sleep 0.01; done' &
        until [ -e up.0 -a -e up.1 ]; do sleep 0.05; done
    """
    after = "cp log early; /absent/srun sleep 0.2; cmp log early && echo still"
    exited, stdout, _ = await outcome(two_sites, 2, script, after=after)
    assert (exited.failure, stdout, exited.killed) == (None, "still\n", "srun")


async def test_the_wait_for_a_steps_background_process_has_its_limit(two_sites):
    script = "mpiexec -n 2 sh -c 'sh -c \"while :; do sleep 1; done\" &'; echo went on"
    exited, stdout, _ = await outcome(two_sites, 2, script, linger_s=1)
    assert "still ran in the background" in exited.failure and stdout == ""


async def test_with_restart_files_a_step_that_waited_at_the_checkpoint_is_saved_before_its_own_start(two_sites):
    rig, script = two_sites, "srun echo one & srun echo one & wait"
    spec, nodes = await batch(rig, 2, script, checkpoint="files"), await rig.add_nodes("a", "b")
    run = rig.launch(spec, nodes)
    await run.report(BetweenSteps)
    await asyncio.sleep(0.3)  # for the second launcher to ask too. The test holds if it has not
    checkpoint = await run.cut(stay_parked=True)
    await run.stop()
    run = rig.launch(spec, nodes, checkpoint)
    await run.report(BetweenSteps)
    assert (await rig.printed(await run.cut())).count("one") == 2
