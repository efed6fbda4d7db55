"""The checker catches a build that breaks each promise. The product has no switch for that: a copy of it is edited."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.promises.checker import judge
from tests.promises.record import Record, wait_for
from tests.promises.stage import staged
from tests.promises.workload import Shape

NARROW = Shape(ranks=3, seed=1, steps=4000, checkpoint_every="1s")
WIDE = Shape(ranks=4, seed=2, steps=4000, checkpoint_every="1s")
COUPLED = Shape(ranks=2, seed=3, steps=250, pause_ms=400, checkpoint_every="1s", program="coupler")


def leave_alone(stage):
    pass


def restart_the_coordinator(stage):
    stage.lab.fault("coordinator_crash", duration_s=0.1)


def fill_all_storage_but_its_own(stage):
    assert stage.await_messages("job", NARROW.ranks)
    for site in ("kestrel", "marlin", "pool"):
        if site not in stage.processes("job")[0].host:
            stage.lab.fault("storage_full", site=site)


def kill_its_pilot(stage):
    stage.await_checkpoints("job", 2)
    time.sleep(0.5)  # for the auditor
    stage.lab.kill(stage.pilot_of(stage.processes("job")[-1]))


def signal_it(stage):
    assert stage.await_messages("job", COUPLED.ranks)
    # Until the coordinator has heard of the start, it takes no signal, and the checker is owed none.
    assert wait_for(lambda: stage.users.statuses["job"].state == "running", 120.0)
    stage.users.signal("job", signal.SIGUSR1)
    assert Record(stage.recorder.directory).all("signal taken")


def signal_it_and_kill_its_pilot(stage):
    signal_it(stage)
    assert wait_for(lambda: any(note.kind == "u" for note in stage.processes("job")[-1].notes), 60.0)
    stage.await_checkpoints("job", len(stage.users.statuses["job"].checkpoints) + 3)
    kill_its_pilot(stage)


def isolate_its_pilot(stage):
    """Its queue is down too. Otherwise the queue's kill may end the old ranks just before the new ones start."""
    assert stage.await_messages("job", NARROW.ranks)
    process = stage.processes("job")[-1]
    stage.lab.fault("queue_down", site=process.host.split("-")[1])
    stage.lab.fault("isolate_pilot", pilot=stage.pilot_of(process))


# The promise, words of the verdict, the job, what befalls it, and the edit: a file, its text, and what replaces that.
BROKEN = {
    "records are forgotten": (
        *(1, "acknowledged, but is not listed", NARROW, restart_the_coordinator),
        *("src/towline/coordinator/state/tables.py", "row = key.partition(", "row = META_KEY.partition("),
    ),
    "part of a gang starts": (
        *(2, "started in a gang of only", WIDE, leave_alone),
        *("src/towline/pilot/node/rank_processes.py", "async def spawn(self, each: NodeStep) -> None:"),
        "async def spawn(self, each: NodeStep) -> None:\n        await asyncio.sleep(3600 * self._context.node)",
    ),
    "a receive takes the newest message that fits": (
        *(3, "out of order", WIDE, leave_alone),
        *("native/fabric/transport/receiving.c", "if (!message) return add_posted(op_copy(receive));"),
        "if (!message) return add_posted(op_copy(receive));"
        "for (struct op *on = message; on; on = on->next) if (matches(receive, on)) message = on;",
    ),
    "one copy counts": (
        *(4, "is whole only at", NARROW, fill_all_storage_but_its_own),
        *("src/towline/coordinator/state/storage/replication.py", "len(copying.done) >= self._needed", "True"),
    ),
    "an older checkpoint is restored": (
        *(4, "resumed from before", NARROW, kill_its_pilot),
        *("src/towline/coordinator/state/records.py", "return self.kept[-1] if", "return self.kept[0] if"),
    ),
    "a lease never ends": (
        *(5, "of a newer gang had started", NARROW, isolate_its_pilot),
        *("src/towline/pilot/page.py", "int(instant_s * 1e9)", "int(instant_s * 1e9) * 100"),
    ),
    "a user's signal is dropped": (
        *(0, "ran on without the signals", COUPLED, signal_it),
        *("src/towline/pilot/node/rank_processes.py", "os.killpg(group, handlers.stand_in_for(number))", "pass"),
    ),
    "a restore repeats a user's signal": (
        *(0, "but its user sent", COUPLED, signal_it_and_kill_its_pilot),
        *("src/towline/coordinator/state/dispatch.py", "launch.events = due_events(job)", "launch.events = job.events"),
    ),
}


@pytest.mark.parametrize("flaw", BROKEN)
def test_the_checker_catches(flaw, tmp_path, monkeypatch):
    promise, words, shape, play, file, sound, broken = BROKEN[flaw]
    build = tmp_path / "build"
    for part in ("src", "native"):
        shutil.copytree(Path(__file__).parents[2] / part, build / part)
    text = (build / file).read_text()
    assert sound in text, f"{file} has changed: break it in another way"
    (build / file).write_text(text.replace(sound, broken))
    subprocess.run(["make", "-s", "-C", build / "native"], check=True)
    monkeypatch.setenv("PYTHONPATH", str(build / "src"))

    def verdicts():
        return judge(Record(tmp_path / "run"))

    def is_caught():
        return any(breach.promise == promise and words in breach.text for breach in verdicts())

    # A lone coordinator shows nothing that a second site's store has not recorded, which would hide that flaw.
    coordinators = 3 if play is fill_all_storage_but_its_own else 1
    with staged(tmp_path / "run", [], coordinators=coordinators, agents=1, gateways=1, stores=1) as stage:
        stage.users.submit("job", shape)
        play(stage)
        assert wait_for(is_caught, 90.0, 0.5), f"the checker found only {verdicts()}"
