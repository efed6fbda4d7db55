"""A step ends only for its own reasons, and all of its output arrives."""

import asyncio
import shlex
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.pilot.test_steps import batch, outcome, through_restarts
from towline.pilot.image import filters
from towline.pilot.lead.scripts import launched_steps
from towline.pilot.node.watch.memory_limits import MemoryLimits
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.orders import Broken, Exited
from towline.protocol.queue_job import QueueJob
from towline.protocol.steps import Step, StepRequest


async def test_srun_drops_what_nobody_reads_and_fails_on_a_full_disk(two_sites):
    script = """
        model='seq 900000 && seq 900000 >&2 && echo whole >>ends'
        srun sh -c "$model" 2>&1 | head -n 1; echo ${PIPESTATUS[0]}
        srun -e errors sh -c "$model" >&-; echo $? $(wc -l <errors) $(wc -l <ends)
        srun echo lost >/dev/full; echo full $?
        mpiexec -n 1 yes | head -n 1
    """
    _, stdout, _ = await outcome(two_sites, 2, script)
    assert stdout.splitlines() == ["1", "0", "0 1800000 4", "full 1", "y"]


async def test_a_ranks_log_is_followed_through_a_rename_and_moves(two_sites):
    model = """
        echo start; echo warned >&2; until [ -s out.$PMI_RANK ] && [ -s err.$PMI_RANK ]; do sleep 0.05; done
        mv out.$PMI_RANK err.$PMI_RANK kept; sleep 0.5; echo end; echo warned again >&2
    """
    script = f"mkdir kept; srun -n 2 -o out.%t -e err.%t sh -c '{model}'; ls; cat kept/*"
    exited, _ = await through_restarts(two_sites, await batch(two_sites, 3, script), seed=1)
    assert await two_sites.printed(exited) == "kept\n" + "warned\nwarned again\n" * 2 + "start\nend\n" * 2


def using(mib, seconds):
    code = f"import os, time; rank = int(os.environ['SLURM_PROCID']); x = b'x' * (({mib}) << 20); time.sleep({seconds})"
    return shlex.join([sys.executable, "-c", code])


async def test_the_ranks_and_steps_on_a_node_share_its_memory(rig):
    script = f"""
        srun {using("200 * (rank == 0)", 2)}; echo within $?
        srun {using("300 if rank == 2 else 60", 1000)} || echo beyond
        srun -n 1 {using(150, 1000)} & srun -n 1 {using(300, 1000)} || echo the larger; kill $! && echo alone
    """
    _, stdout, stderr = await outcome(rig, 4, script, sites="a", memory_per_rank_bytes=100 << 20)
    assert stdout.splitlines() == ["within 0", "beyond", "the larger", "alone"]
    assert "error: rank 2 of " in stderr and "the 4 ranks on its node use" in stderr and "of 400 asked for" in stderr


@pytest.mark.parametrize(("level", "shares"), [(5, 4), (6, 2)])
def test_a_short_node_has_as_much_as_a_full_one_and_an_old_job_no_less_than_it_had(level, shares):
    program = Program(ranks=3, argv=["sh"], executable="sh", source="site", slots_by_node=[2, 1])
    spec = JobSpec(programs=[program], inputs="", batch=True, memory_per_rank_bytes=100)
    step = Step(number=3, name="", first_id=1, slots=[(2, 3)] * 4, request=StepRequest(launcher="srun"))
    assert MemoryLimits(spec, level).allowance(step, 2).size_bytes == 100 * shares


@pytest.mark.parametrize("where", ["rank", "before", "after", "batch"])
async def test_a_planned_steps_own_sigkill_is_the_programs_failure(rig, where):
    command = "exec timeout -s KILL 0.1 sleep 1000"
    if where in ("before", "after"):
        spec = await rig.spec(1, "true", **{where: command})
    else:
        spec = await rig.spec(1, "sh", "-c", command, batch=where == "batch")
    end = await rig.launch(spec, await rig.add_nodes("a")).report(Exited | Broken)
    assert isinstance(end, Exited) and "signal 9" in end.failure


async def test_filters_behind_idle_tools_write_their_last_lines_and_nothing_else_goes_on(rig):
    script = """
        seq 30 >log; exec 3> >(gzip >held.gz)
        tail -n +1 -f log | grep 1 | sort -r >digest &
        (tail -f log | grep -q NaN; touch wrong.1) &
        tail -f log | { grep -q NaN; touch wrong.2; } &
        (sleep 1000; touch wrong.3) &
        exec 4>&3 3>&-; echo held >&4; exec 4>&-
        { echo part; perl -e sleep; } | sort >partial &
        settled() { [ "$(pgrep -c -s 0 -r S -x "$1")" = "$2" ]; }
        until settled tail 3 && settled grep 3 && settled sleep 1 && settled perl 1; do sleep 0.1; done
    """
    after = "wc -l <digest; zcat held.gz; wc -c <partial; echo wrong.*"
    exited, stdout, stderr = await outcome(rig, 1, script, sites="a", after=after)
    assert (exited.failure, stdout) == (None, "12\nheld\n0\nwrong.*\n"), stderr


@pytest.mark.parametrize(
    "loop", ["while read line; do sleep 1; echo $line; done", "for line in $(cat); do sleep 1; echo $line; done"]
)
async def test_a_slow_filter_is_waited_for_and_a_monitor_is_not(rig, loop):
    script = f"echo 'while sleep 0.1; do :; done' | sh & srun sleep 3; exec > >({loop}); echo 1; seq 2 14"
    _, stdout, _ = await outcome(rig, 1, script + "; exit", sites="a")
    assert stdout.split() == list(map(str, range(1, 15)))


async def test_a_filter_clears_its_backlog_although_a_daemon_holds_its_pipe(rig):
    loop = "while read line; do sleep 0.2; echo $line; done"
    script = f"exec > >({loop}); {sys.executable} -c 'import signal; signal.pause()' & seq 9; exit"
    assert (await outcome(rig, 1, script, sites="a"))[1].split() == list("123456789")


async def test_a_static_tool_prints_to_the_scripts_log_through_moves(two_sites, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    source = b'int main(int argc, char **argv) { write(1, "tool\\n", 5); execvp(argv[1], argv + 1); }'
    subprocess.run(
        ["cc", "-include", "unistd.h", "-static", "-xc", "-", "-o", inputs / "tool"], input=source, check=True
    )
    script = "for turn in 1 2 3; do ./tool sh -c 'sleep 0.5; echo its child; exit 3'; echo $?; done"
    queue = QueueJob(queue="slurm", variables={}, output="log", error="log", directory=".")
    exited, widths = await through_restarts(two_sites, await batch(two_sites, 3, script, inputs, queue=queue), seed=2)
    assert widths and await two_sites.printed(exited) == "tool\nits child\n3\n" * 3


async def test_a_watchdog_gets_every_line_and_never_the_end_of_its_input(rig):
    script = f"""
        touch log
        watch() {{ while read line; do case $line in NaN) break; esac; done; }}
        tail -f log | {{ watch; : >wrong.1; }} &
        tail -f log | grep 1 | {{ watch; : >wrong.2; }} &
        tail -f log | {{ found=$(grep -m 1 NaN); : >wrong.3; }} &
        tail -f log | bash -c 'while read -t 900 line; do :; done; : >wrong.4' &
        tail -f log | {sys.executable} -c 'list(open(0)); open("wrong.5", "w")' &
        tail -n +1 -f log | while read line; do /bin/echo $line; done | grep 1 | sort >digest.1 &
        tail -n +1 -f log | perl -ne '$| = 1; print if /1/' >digest.2 &
        until [ "$(pgrep -c -s 0 -r S -x tail)" = 7 ]; do sleep 0.1; done
        srun sleep 1; seq 30 >>log
    """
    exited, stdout, stderr = await outcome(rig, 1, script, sites="a", after="cat digest.? | wc -l; echo wrong.*")
    assert (exited.failure, stdout) == (None, "24\nwrong.*\n"), stderr


async def test_only_a_text_filter_behind_tail_sees_the_end_of_its_input(rig, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    source = b'int main() { while (getchar() >= 0); remove("restart"); puts("alarm"); }'
    for name, flags in (("dynamic", []), ("static", ["-static"])):
        subprocess.run(["cc", "-include", "stdio.h", *flags, "-xc", "-", "-o", inputs / name], input=source, check=True)
    script = f"""
        touch log restart; follow() {{ exec tail -n +1 -f log; }}
        follow | ./dynamic >alarm.1 &
        follow | ./static | cat >alarm.2 &
        follow | perl -e '1 while <>; unlink "restart"; print "alarm"' >alarm.3 &
        follow | awk '/NaN/ {{ exit }} END {{ print "alarm"; system("rm restart") }}' >alarm.4 &
        follow | {sys.executable} -c 'import os; list(open(0)); print("alarm"); os.remove("restart")' >alarm.5 &
        follow | sort -S 1 | sed s/^/-/ >copy.1 &
        follow | awk '{{ print >"copy.2" }}' &
        until [ "$(pgrep -c -s 0 -r S -x tail)" = 7 ]; do sleep 0.1; done
        srun sleep 1; seq 300 >>log
    """
    after = "cat copy.? | wc -l; cat alarm.?; echo rest*"
    exited, stdout, stderr = await outcome(rig, 1, script, sites="a", inputs=inputs, after=after)
    assert (exited.failure, stdout) == (None, "600\nrestart\n"), stderr


async def test_a_move_after_the_scripts_end_neither_fires_a_watchdog_nor_spares_a_monitor(rig, tmp_path):
    script = f"""
        touch log; tail -f log | perl -e '1 while <STDIN>; print "fired"' &
        echo 'while sleep 0.1; do :; done' | sh &
        exec 3> >(cat; touch {tmp_path}/ready; until [ -e {tmp_path}/go ]; do sleep 0.05; done; echo filtered)
        srun sleep 3
    """
    spec = await batch(rig, 1, script, env={"TOWLINE_WRITABLE": str(tmp_path)})
    run = rig.launch(spec, nodes := await rig.add_nodes("a"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    assert await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited)) == "filtered\n"


async def test_a_monitor_is_not_spared_if_the_script_ends_just_after_a_move(rig, tmp_path):
    script = f"""
        echo 'while sleep 0.1; do :; done' | sh &
        srun sleep 3; touch {tmp_path}/ready; until [ -e {tmp_path}/go ]; do :; done; echo ended
    """
    spec = await batch(rig, 1, script, env={"TOWLINE_WRITABLE": str(tmp_path)})
    run = rig.launch(spec, nodes := await rig.add_nodes("a"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    assert await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited)) == "ended\n"


def test_a_steps_time_stands_still_while_its_job_cannot_run(monkeypatch):
    own, live = SimpleNamespace(), SimpleNamespace(counted_s=0, saved=SimpleNamespace(ran_s=0))
    steps = SimpleNamespace(_gang=SimpleNamespace(own=own))
    monkeypatch.setattr(launched_steps, "now_s", iter([1, 2, 3, 4, 900]).__next__)
    for own.can_run in (True, False, False, True, True):
        ran_s = launched_steps.LaunchedSteps._run_time(steps, live)
    assert ran_s == 4


async def test_what_a_script_printed_before_a_refusal_gets_to_the_jobs_output(rig):
    """The script keeps its copier stopped for longer than the job waits for its processes to park."""
    script = "kill -STOP $PPID; echo last words; (sleep 3; kill -CONT $PPID) & srun --no-such-flag true"
    queue = QueueJob(queue="slurm", output="out", error="out", directory=".")
    spec = await rig.spec(1, "sh", "-c", script, batch=True, queue=queue)
    exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
    assert "no-such-flag" in exited.failure and await rig.printed(exited) == "last words\n"


async def test_cuts_do_not_keep_idle_filters_from_coming_to_a_standstill(monkeypatch):
    monkeypatch.setattr(filters, "_STANDSTILL_S", 10 * filters.POLL_S)
    looks = []

    def is_parked():
        return len(looks) % 8 == 0

    def work():
        looks.append(None)
        return {is_parked()}

    await filters.Filters(list, lambda: not is_parked(), 100 * filters.POLL_S)._wait_while(work, outlasts_cuts=True)
    assert len(looks) < 20
