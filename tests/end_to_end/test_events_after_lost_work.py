"""An event never comes at an earlier point than its user has seen, however slowly a restart repeats the lost work."""

import signal
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Line, Refusal
from towline.protocol.deployment import Timing

# The file `slow` is outside the job, so a test can make it after the first run has passed this place.
DAWDLE = "[ ! -e $OUTSIDE/slow ] || sleep 4"


def until(path):
    return f"until [ -e {path} ]; do sleep 0.05; done"


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    shared, home = tmp_path_factory.mktemp("shared"), tmp_path_factory.mktemp("lost") / "lab"
    options = {"stores": 1, "shared": [str(shared)], "timing": Timing(lease_s=4.0, patience_s=12.0)}
    with running_lab(home, trace(site("east"), site("west")), **options) as lab:
        lab.shared = shared
        yield lab
        print(lab.logs())


class Steered:
    def __init__(self, lab, client, inputs):
        self.lab, self.client, self.inputs, self.outside = lab, client, inputs, lab.shared / uuid.uuid4().hex
        self.outside.mkdir()

    def submit(self, script, *options):
        (self.inputs / "job.sh").write_text(f"#!/bin/bash\n{script}\n")
        (self.inputs / "job.sh").chmod(0o755)
        variables = "--env", f"TOWLINE_WRITABLE={self.outside}", "--env", f"OUTSIDE={self.outside}"
        words = "-n", 1, "--checkpoint-every", "1h", *variables, *options, "./job.sh"
        self.id = self.lab.towline("submit", *words, cwd=self.inputs).stdout.split()[0]

    def until_shown(self, text):
        next(line for line in self.client.follow(self.id) if isinstance(line, Line) and text in line.data.decode())

    def until_made(self, name):
        wait_until((self.outside / name).exists)

    def lose_work(self):
        (self.outside / "slow").touch()
        for pilot in self.lab.busy():
            self.lab.kill(pilot.id)

    def put(self, name, text=""):
        (self.inputs / name).write_text(text)
        self.client.put(self.id, self.inputs / name)

    def printed(self):
        [status] = self.client.wait([self.id], 60)
        assert status.state == "completed", status.reason
        return b"".join(self.client.logs(self.id)).decode().split()


@pytest.fixture
def job(lab, tmp_path):
    with Client(lab.home) as client:
        yield (job := Steered(lab, client, tmp_path))
        print(*(f"{line.kind}: {line.text}" for line in client.story(job.id)), sep="\n")
        client.cancel(job.id)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_a_file_waits_for_the_lines_that_were_shown(job, has_checkpoint):
    (job.inputs / "params").write_text("old\n")
    job.submit(f"echo began; {until('$OUTSIDE/go')}; {DAWDLE}; cat params; {until('STOP')}; cat params")
    job.until_shown("began")
    job.client.checkpoint(job.id) if has_checkpoint else None
    (job.outside / "go").touch()
    job.until_shown("old")
    job.lose_work()
    job.put("params", "new\n"), job.put("STOP")
    assert job.printed() == ["began", "old", "new"]


def test_a_file_waits_for_what_cat_has_shown_unless_the_job_has_removed_that(job):
    (job.inputs / "params").write_text("old\n")
    first = f"echo 1 >early; touch $OUTSIDE/began; {until('GO')}; rm early; sleep 1.5; touch $OUTSIDE/removed"
    then = f"{until('$OUTSIDE/go')}; {DAWDLE}; {DAWDLE}; cat params >log; touch $OUTSIDE/read"
    job.submit(f"{first}; {then}; {until('STOP')}; cat log params")
    job.until_made("began")
    wait_until(lambda: job.client.status(job.id).state == "running")
    assert b"".join(job.client.cat(job.id, "early")) == b"1\n"
    job.put("GO")
    job.until_made("removed")
    job.client.checkpoint(job.id)
    (job.outside / "go").touch()
    job.until_made("read")
    assert b"".join(job.client.cat(job.id, "log")) == b"old\n"
    job.lose_work()
    job.put("params", "new\n"), job.put("STOP")
    assert job.printed() == ["old", "new"]


def names(job):
    return [each.name for each in job.client.ls(job.id)]


LOOKS = {  # what the script does at first, what it does after reading `params`, and how its user sees that
    "a new name": ("true", "touch flag", lambda job: "flag" in names(job)),
    "a removed name": ("touch flag", "rm flag", lambda job: "flag" not in names(job)),
    "rewritten bytes": ("echo 1 >flag", "echo 2 >flag", lambda job: b"".join(job.client.cat(job.id, "flag")) == b"2\n"),
}


@pytest.mark.parametrize("shown", LOOKS)
def test_a_file_waits_for_what_a_look_has_shown(job, shown):
    first, then, is_seen = LOOKS[shown]
    (job.inputs / "params").write_text("old\n")
    read = f"{until('$OUTSIDE/go')}; {DAWDLE}; {DAWDLE}; read=$(cat params); {then}"
    job.submit(f"{first}; touch $OUTSIDE/began; {read}; {until('STOP')}; echo $read; cat params")
    job.until_made("began")
    wait_until(lambda: job.client.status(job.id).state == "running")
    assert not is_seen(job)
    (job.outside / "go").touch()
    wait_until(lambda: is_seen(job))
    job.lose_work()
    job.put("params", "new\n"), job.put("STOP")
    assert job.printed() == ["old", "new"]


def test_a_listed_name_holds_nothing_back_if_it_is_brief_or_older_than_the_checkpoint(job):
    random = f"name=$(mktemp -p . draft.XXXXXX); {until('$OUTSIDE/listed')}; rm $name; touch $OUTSIDE/removed"
    brief = f"{until('$OUTSIDE/saved')}; echo 1 >part; {until('$OUTSIDE/slow')}; mv part whole"
    job.submit(f"{random}; {brief}; {until('STOP')}; echo stopped")
    wait_until(lambda: any(name.startswith("draft.") for name in names(job)))
    (job.outside / "listed").touch()
    job.until_made("removed")
    job.client.checkpoint(job.id)
    (job.outside / "saved").touch()
    wait_until(lambda: "part" in names(job))
    job.lose_work()
    job.put("STOP")
    assert job.printed() == ["stopped"]


@pytest.mark.parametrize("kind", ["process", "files"])
def test_a_file_for_the_next_step_does_not_reach_the_one_that_is_repeated(job, kind):
    (job.inputs / "params").write_text("old\n")
    leg = f"cat params; touch $OUTSIDE/read; {until('$OUTSIDE/go')}"
    script = f"srun bash -c '{DAWDLE}'; srun bash -c '{leg}' >log; {until('STOP')}; srun cat log params"
    job.submit(script, "--batch", "--checkpoint", kind)
    job.until_made("read")
    job.lose_work()
    (job.outside / "read").unlink()
    with ThreadPoolExecutor() as pool:
        put = pool.submit(job.put, "params", "new\n")
        job.until_made("read")
        (job.outside / "go").touch()
        put.result()
    job.put("STOP")
    assert job.printed() == ["old", "new"]


def test_a_signal_for_the_second_step_does_not_reach_the_first(job):
    first = f'trap "echo first" USR1; {DAWDLE}'
    second = f'trap "echo second; touch STOP" USR1; touch $OUTSIDE/ready; {until("STOP")}; true'
    job.submit(f"srun bash -c '{first}'; srun bash -c '{second}'", "--batch")
    job.until_made("ready")
    job.lose_work()
    assert job.client.signal(job.id, signal.SIGUSR1) == [job.id]
    assert job.printed() == ["second"]


def test_a_file_is_refused_once_if_the_job_is_held_before_its_lost_work(job):
    job.submit(f"while [ -e $OUTSIDE/slow ]; do sleep 0.05; done; echo began; {until('STOP')}")
    job.until_shown("began")
    job.lose_work()
    wait_until(lambda: len(job.client.status(job.id).incarnations) > 1)
    job.client.hold(job.id)
    (job.outside / "slow").unlink()
    with pytest.raises(Refusal, match="held at an earlier point"):
        job.put("STOP")
    job.put("STOP")
    job.client.release(job.id)
    assert job.printed() == ["began"]


def test_a_file_is_refused_once_if_the_shown_lines_do_not_come_again(job):
    job.submit(f"[ -e $OUTSIDE/slow ] || echo once; {until('STOP')}; echo stopped")
    job.until_shown("once")
    job.lose_work()
    with pytest.raises(Refusal, match="has not come as far"):
        job.put("STOP")
    job.put("STOP")
    assert job.printed() == ["stopped"]
