"""One odd answer about one pilot neither stops its site nor ends a pilot that may yet run."""

import asyncio
import resource
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.site.test_batch_providers import add_job
from tests.support.lab import wait_until
from tests.support.scene import Scene
from towline.protocol import api
from towline.protocol.providers import LocalConfig, PbsConfig, PilotRequest, SlurmConfig
from towline.site.providers import open_provider, shell, slurm
from towline.site.providers.base import Site


@pytest.mark.parametrize("call", ["submit", "poll", "cancel"])
def test_the_agent_outlives_any_error_of_its_provider(call, monkeypatch):
    async def fail(*_):
        failures.append(call)
        raise RuntimeError("the credentials are still expired")

    scene, failures = Scene(compute="b"), []
    monkeypatch.setattr("towline.site.acting.log.error", lambda *_, **__: None)  # which would fail the simulation
    with monkeypatch.context() as patch:
        patch.setattr(scene.queues["b"], call, fail)
        scene.submit(steps=5)
        scene.until(lambda: failures)
        scene.wait(3)
        assert call == "cancel" or "still expired" in scene.ask(api.GetSites())[1].problem
    scene.settle()


@pytest.mark.parametrize(
    ("lines", "output"),
    [
        (["cd /nowhere && source env.sh"], None),
        (["true\ncd /nowhere &&", "true", "true"], None),
        (["if false; then", "false", "else", "X=else", "fi"], "else"),
        (["case a in", "a) X=case;;", "esac", "", "# a comment"], "case"),
        (["X=$(cat <<END", "it's", "END", ")"], "it's"),
        (["export X=\\", "joined", "false || true"], "joined"),
    ],
)
def test_a_set_up_line_that_fails_ends_the_pilot_and_a_command_may_take_several(lines, output):
    script = f'{shell.setup_lines(PbsConfig(setup=lines))}\nprintf %s "$X"'
    done = subprocess.run(["bash", "-c", script], capture_output=True, text=True)
    if output:
        assert (done.returncode, done.stdout) == (0, output)
    else:
        assert done.returncode and "this set-up line failed: cd /nowhere" in done.stderr


async def test_pbs_pilots_that_qstat_leaves_out_are_asked_for_and_one_that_can_never_run_ends(describe, fake_queue):
    home = describe(PbsConfig(env=fake_queue))
    name = Site(home, "here").queue_name
    Path(fake_queue["FAKE_QUEUE"], "only-the-first").touch()
    comments = {"1": "", "2": "Not Running: Insufficient amount", "3": "Can Never Run: Insufficient amount"}
    for id, comment in comments.items():
        add_job(fake_queue, id, name=name(f"p{id}"), comment=comment)
    found = {each.id: each.end or each.state for each in await open_provider(home, "here").poll()}
    assert found == {"p1": "queued", "p2": "queued", "p3": "refused"}


@pytest.mark.parametrize("setting", [{"queue": "workq@other"}, {"queue": "workq", "options": ["-q", "workq@other"]}])
async def test_pbs_pilots_at_another_server_are_listed_and_cancelled(describe, fake_queue, setting):
    provider = open_provider(describe(PbsConfig(env=fake_queue, setup=["sleep 600"], **setting)), "here")
    Path(fake_queue["FAKE_QUEUE"], "other-server").touch()
    await provider.submit(PilotRequest(id="p1", nodes=1))
    assert [(each.id, each.state) for each in await provider.poll()] == [("p1", "running")]
    await provider.cancel("p1")
    assert not await provider.poll()


@pytest.mark.parametrize("notice", ["SIGUSR1", "SIGTERM"])
async def test_a_pbs_notice_reaches_the_proxy_once_and_the_job_lasts_until_that_ends(
    describe, fake_queue, tmp_path, notice
):
    (proxy := tmp_path / "proxy").write_text(f"""#!{sys.executable}
import os, signal, time
for number in (signal.SIGUSR1, signal.SIGTERM):
    signal.signal(number, lambda *_: open("{tmp_path}/signals", "a").write("x"))
open("{tmp_path}/ready", "w").close()
time.sleep(600)
""")
    proxy.chmod(0o700)
    provider = open_provider(describe(PbsConfig(env=fake_queue, python=str(proxy))), "here")
    await provider.submit(PilotRequest(id="p", nodes=1))
    await asyncio.to_thread(wait_until, (tmp_path / "ready").exists)
    (id,) = await provider._select()
    await shell.run(["qsig", "-s", notice, id], fake_queue)
    await asyncio.to_thread(wait_until, (tmp_path / "signals").exists)
    await asyncio.sleep(1)  # for a wrong script to end
    assert [each.state for each in await provider.poll()] == ["running"]
    assert (tmp_path / "signals").read_text() == "x"


class Slurm:
    """Answers as Slurm does an ordinary user, about one pilot of two nodes and two hours."""

    def __init__(self, describe, monkeypatch, reason, partitions="long", **config):
        self.home = describe(SlurmConfig(**config), notice_s=120, kill_after_term_s=30)
        self.provider, self.updates, self.now_s = open_provider(self.home, "here"), [], 1000.0
        self.reason, self.partitions, self.state, self.others, self.preempt_type = reason, partitions, "PENDING", "", ""
        monkeypatch.setattr(shell, "run", self.run)
        monkeypatch.setattr(slurm, "now_s", lambda: self.now_s)

    async def run(self, command, _):
        limits = {"long": ("12:00:00", 9), "short": ("30:00", 9), "brief": ("20:00", 9), "narrow": ("12:00:00", 1)}
        limits |= {"hidden": ("30:00", 9)} if "--all" in command else {}
        if command[:2] == ["scontrol", "update"]:
            self.updates.append(command[-1])
        answers = {
            "%i": f"7 2:00:00 {self.partitions}",
            "%j": f"{self.others}{Site(self.home, 'here').queue_name('p')}|{self.state}|2|2:00:00|{self.reason}",
            "sinfo": "1 2",
            "config": f"KillWait = 30 sec\nPreemptType = {self.preempt_type}\nPreemptParameters = send_user_signal",
            "gracetime": "00:02:00",
            "partition": "\n".join(
                f"PartitionName={name} MaxTime={wall} MaxNodes={nodes} TotalNodes=9 PreemptMode=CANCEL"
                for name, (wall, nodes) in limits.items()
            ),
        }
        return shell.Finished(
            "", 0, next((said for word, said in answers.items() if word in " ".join(command)), ""), ""
        )

    async def verdict(self):
        (listed,) = await self.provider.poll()
        return listed.end or (self.updates or ["waits"])[-1], listed.most_nodes


@pytest.mark.parametrize(
    ("reason", "partitions", "verdict"),
    [
        ("PartitionTimeLimit", "long,short", ("waits", None)),
        ("PartitionTimeLimit", "short,long", ("waits", None)),
        ("PartitionNodeLimit", "narrow,long", ("waits", None)),
        ("AccountNotAllowed", "short,long", ("waits", None)),
        ("PartitionTimeLimit", "brief,short", ("TimeLimit=30", None)),
        ("PartitionNodeLimit", "narrow,short", ("TimeLimit=30", None)),
        ("PartitionTimeLimit", "hidden", ("TimeLimit=30", None)),
        ("PartitionTimeLimit", "unreadable", ("waits", None)),
        ("PartitionNodeLimit", "narrow", ("refused", 1)),
        ("InvalidAccount", "short,long", ("refused", None)),
        ("QOSMinCpuNotSatisfied", "long", ("refused", None)),
        ("QOSMaxCpuMinutesPerJobLimit", "long", ("TimeLimit=60", None)),
        ("AssocMaxNodeMinutesPerJob", "long", ("TimeLimit=60", None)),
        ("AssocGrpCPUMinutesLimit", "long", ("TimeLimit=60", None)),
        ("AssocGrpBillingMinutes", "long", ("TimeLimit=60", None)),
        ("QOSGrpCPURunMinutesLimit", "long", ("TimeLimit=60", None)),
        ("QOSGrpWallLimit", "long", ("TimeLimit=60", None)),
        ("Reservation", "long", ("TimeMin=60", None)),
        ("AssocGrpCpuLimit", "long", ("waits", None)),
    ],
)
async def test_a_slurm_pilot_is_changed_or_ended_only_if_no_partition_will_take_it(
    describe, monkeypatch, reason, partitions, verdict
):
    assert await Slurm(describe, monkeypatch, reason, partitions).verdict() == verdict


async def test_a_slurm_pilot_whose_reservation_has_ended_is_refused(describe, monkeypatch):
    queue = Slurm(describe, monkeypatch, "Reservation campaign was deleted")
    queue.state = "RESV_DEL_HOLD"
    assert await queue.verdict() == ("refused", None)


async def test_a_slurm_pilot_over_the_users_limit_is_too_wide_once_nothing_else_of_theirs_runs(describe, monkeypatch):
    queue = Slurm(describe, monkeypatch, "QOSMaxNodePerUserLimit")
    for queue.others, later_s in (("thesis|RUNNING|1|5:00|None\n", 1000), ("", 10), ("", 1000)):
        assert await queue.verdict() == ("waits", None)
        queue.now_s += later_s
    assert await queue.verdict() == ("refused", 1)


@pytest.mark.parametrize("qos", ["normal", None])
async def test_the_grace_of_a_preemption_by_qos_is_not_the_partitions(describe, monkeypatch, qos):
    queue = Slurm(describe, monkeypatch, "None", partition="long", qos=qos)
    assert "notice_s = 0" in (await queue.provider.check_limits()).remedy
    queue.preempt_type = "preempt/qos"
    assert (await queue.provider.check_limits()).verdict == "ok"


@pytest.mark.parametrize(
    ("nodes", "mb"), [("RealMemory=4000 MemSpecLimit=500\nRealMemory=3900", 3500), ("RealMemory=1", 0)]
)
def test_a_slurm_pilot_that_asks_for_all_memory_learns_how_much_that_is(describe, nodes, mb):
    script = open_provider(describe(SlurmConfig(options=["--mem=0"])), "here")._script(PilotRequest(id="p", nodes=2))
    commands = f"scontrol() {{ echo '{nodes}'; }}; srun() {{ echo $TOWLINE_MEMORY_MB; }}; SLURM_MEM_PER_NODE=0\n"
    assert subprocess.check_output(["bash", "-c", commands + script], text=True) == f"{mb}\n"


async def test_a_local_pilot_does_not_inherit_a_soft_limit_on_address_space(describe):
    provider, limits = open_provider(describe(LocalConfig()), "here"), resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (1 << 46, limits[1]))
    try:
        await provider.submit(PilotRequest(id="p", nodes=1))
        (proxy,) = provider._pilots["p"].proxies
        assert psutil.Process(proxy.pid).rlimit(resource.RLIMIT_AS) == (limits[1], limits[1])
    finally:
        resource.setrlimit(resource.RLIMIT_AS, limits)
        await provider.cancel("p")
