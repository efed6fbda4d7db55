"""`--deliver` on real daemons and processes. Each job runs the scripts that the test puts into it, in turn."""

import contextlib
import os
import random
import signal
import subprocess
from fnmatch import fnmatch

import pytest

from tests.store.test_delivered_files import overwrite
from tests.support.command import TOWLINE
from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.scenario import files_of
from towline.client import Client, Job, Refusal
from towline.protocol import waits
from towline.protocol.deployment import Timing
from towline.store.api import digest_of

QUOTA_BYTES = 120_000_000
TIMING = Timing(lease_s=6.0, patience_s=30.0)
DATA = random.Random(1).randbytes(9_000_000)
RUNS_SCRIPTS = """
i=0
until [ -e END ]; do
  if [ -e do.$i ]; then . ./do.$i; touch done.$i.$PMI_RANK; i=$((i + 1)); else sleep 0.05; fi
done
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    sites = [site(name, slots_per_node=1, storage_quota_bytes=QUOTA_BYTES) for name in ("east", "west")]
    with running_lab(tmp_path_factory.mktemp("delivery") / "lab", trace(*sites), stores=1, timing=TIMING) as lab:
        yield lab
        print(lab.logs())


@pytest.fixture
def client(lab, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with Client(lab.home) as client:
        yield client
        client.cancel(ids := [job.id for job in client.jobs()])
        wait_until(lambda: lab.towline("remove", *ids, check=False).returncode == 0 or not ids)


class Puppet:
    def __init__(self, client, top, ranks=1, **options):
        (top / "in").mkdir(exist_ok=True)
        (top / "in/data").write_bytes(DATA)
        self.client, self.top, self.there, self.ranks, self.steps = client, top, top / "there", ranks, 0
        options = {"deliver": f"hist.*:west:{self.there}", "checkpoint_every": "1h", "sites": "east", **options}
        [self.id] = client.submit(Job(ranks=ranks, command=["bash", "-ec", RUNS_SCRIPTS], input=top / "in", **options))

    def status(self):
        return self.client.status(self.id)

    def begin(self, script, rank=0):
        (file := self.top / f"do.{self.steps}").write_text(f"if [ $PMI_RANK = {rank} ]; then {script}; fi")
        self.client.put(self.id, file)
        self.steps += 1

    def is_done(self):
        assert (status := self.status()).state not in ("failed", "completed"), status.reason
        return sum(each.name.startswith(f"done.{self.steps - 1}.") for each in self.client.ls(self.id)) == self.ranks

    def do(self, script, rank=0):
        self.begin(script, rank)
        wait_until(self.is_done, 200)

    def checkpoint_until(self, condition):
        wait_until(lambda: self.client.checkpoint(self.id) and condition())

    def is_dropped(self, name):
        """Only then does reading it need the delivered copy."""
        if not (self.there / name).exists():
            return False
        (self.there / name).rename(self.top / "away")
        try:
            self.cat(name)
        except Refusal as refusal:
            return f"{self.there / name} at west" in str(refusal)
        finally:
            (self.top / "away").rename(self.there / name)

    def drop(self, *names):
        self.checkpoint_until(lambda: all(map(self.is_dropped, names)))

    def cat(self, name):
        return b"".join(self.client.cat(self.id, name))

    def move(self):
        self.client.hold(self.id), self.client.release(self.id)

    def end(self):
        (self.top / "END").touch()
        self.client.put(self.id, self.top / "END")

    def finish(self):
        """Returns the files that match, as they are fetched."""
        self.end()
        [status] = self.client.wait(self.id, 120)
        assert status.state == "completed", status.reason
        self.client.fetch(self.id, self.top / "out", include="hist.*")
        return files_of(self.top / "out")


def arrived(there):
    """All files but the list of them, which stays."""
    return {name: data for name, data in files_of(there).items() if not fnmatch(name, ".towline-delivery/*/ledger")}


def stored_bytes(client):
    return max(each.stored_bytes for each in client.sites())


def test_the_stores_keep_a_file_whose_delivered_copy_is_damaged(client, tmp_path):
    job = Puppet(client, tmp_path)
    job.do("echo ebb > hist.damaged; echo flood > hist.sound")
    client.checkpoint(job.id)
    wait_until(lambda: any("2 files" in line.text for line in client.story(job.id)))
    overwrite(job.there / "hist.damaged", bytes(4))
    job.drop("hist.sound")
    assert job.finish() == {"hist.damaged": b"ebb\n", "hist.sound": b"flood\n"}
    assert (job.there / "hist.damaged").read_bytes() == bytes(4)


def test_dropped_files_are_read_changed_renamed_and_removed_on_any_node(lab, client, tmp_path):
    job, names = Puppet(client, tmp_path, ranks=2), [f"hist.{number}" for number in range(6)]
    job.do(f"sleep {2 * TIMING.probe_gap_s}")  # until the sites' figures show the whole submission
    submitted_bytes = stored_bytes(client)
    job.do("for n in 0 1 2 3 4 5; do { echo $n; head -c 5000000 data; } > hist.$n; done")
    first = {name: f"{name[-1]}\n".encode() + DATA[:5_000_000] for name in names}
    job.drop(*names)
    assert {name: (job.there / name).read_bytes() for name in names} == first
    on_nodes = list(lab.files.scratch.rglob("hist.0"))
    wait_until(lambda: len(on_nodes) == 2 and all(path.stat().st_blocks < 100 for path in on_nodes))

    job.do("tail -n +2 hist.0 | cmp -n 5000000 - data; echo more >> hist.1; mv hist.2 hist.old; echo new > hist.2", 1)
    job.do("mv hist.3 $TMPDIR/kept; echo other > hist.3; rm hist.4; printf X | dd of=hist.5 conv=notrunc status=none")
    job.checkpoint_until(lambda: (job.there / "hist.5").read_bytes()[:1] == b"X")
    job.move()
    job.do("mv $TMPDIR/kept hist.back")
    expected = {"hist.0": first["hist.0"], "hist.1": first["hist.1"] + b"more\n", "hist.old": first["hist.2"]}
    expected |= {"hist.2": b"new\n", "hist.3": b"other\n", "hist.back": first["hist.3"]}
    expected["hist.5"] = b"X" + first["hist.5"][1:]
    assert job.finish() == expected
    assert arrived(job.there) == expected | {"hist.4": first["hist.4"]}
    assert sorted(os.listdir(job.there)) == sorted([*expected, "hist.4", ".towline-delivery"])
    assert all(map(job.is_dropped, expected))
    wait_until(lambda: stored_bytes(client) < submitted_bytes + 3_000_000)


def test_what_is_open_read_back_or_taken_stays_in_the_stores(client, tmp_path):
    job = Puppet(client, tmp_path)
    taking = Job(ranks=1, command=["cat", "hist.taken"], input=tmp_path / "in", input_from=f"{job.id}:hist.taken")
    client.hold(heir := client.submit(taking))
    job.do("for n in read taken plain; do echo $n > hist.$n; done; cat hist.read; exec 7> hist.open; echo open >&7")
    job.drop("hist.plain")
    assert sorted(path.name for path in job.there.glob("hist.*")) == ["hist.plain", "hist.read", "hist.taken"]
    (job.there / "hist.read").unlink(), (job.there / "hist.taken").unlink()
    job.move()
    assert job.finish() == {f"hist.{name}": f"{name}\n".encode() for name in ("read", "taken", "plain", "open")}
    assert sorted(arrived(job.there)) == ["hist.open", "hist.plain"]  # the others do not come a second time
    client.release(heir), client.wait(heir, 60)
    assert b"".join(client.logs(heir[0])) == b"taken\n"

    taking.input_from, taking.command = f"{job.id}:hist.*", ["cat", "hist.plain", "hist.open"]
    client.wait(late := client.submit(taking), 60)
    assert b"".join(client.logs(late[0])) == b"plain\nopen\n"


def test_what_a_waiting_job_takes_through_links_stays_in_the_stores(client, tmp_path):
    job, command = Puppet(client, tmp_path), ["cat", "next.soft", "next.hard", "next.folder/3"]
    client.hold(
        heir := client.submit(Job(ranks=1, command=command, input=tmp_path / "in", input_from=f"{job.id}:next.*"))
    )
    job.do(
        "mkdir hist.d; echo 1 > hist.1; echo 2 > hist.2; echo 3 > hist.d/3; echo 4 > hist.4;"
        " ln -s hist.1 next.soft; ln hist.2 next.hard; ln -s hist.d next.folder"
    )
    job.drop("hist.4"), job.finish(), job.there.rename(tmp_path / "tape")
    client.release(heir), client.wait(heir, 120)
    assert b"".join(client.logs(heir[0])) == b"1\n2\n3\n"


def build_static_reader(tmp_path):
    (tmp_path / "in").mkdir()
    source = b"#include <stdio.h>\nint main(int n, char **v) { return getc(fopen(v[1], \"r\")) != '2'; }"
    subprocess.run(["gcc", "-static", "-xc", "-", "-o", tmp_path / "in/static"], input=source, check=True)


def test_what_a_static_program_has_read_back_stays_in_the_stores(client, tmp_path):
    build_static_reader(tmp_path)
    job = Puppet(client, tmp_path)
    job.do("echo 1 > hist.1; echo 2 > hist.2; ./static hist.2")
    job.move(), job.drop("hist.1")
    (job.there / "hist.2").unlink()
    assert job.finish() == {"hist.1": b"1\n", "hist.2": b"2\n"}


def test_a_dropped_file_that_the_user_has_taken_fails_only_its_readers(lab, client, tmp_path):
    build_static_reader(tmp_path)
    job = Puppet(client, tmp_path)
    job.do("echo 1 > hist.1; echo 2 > hist.2")
    job.drop("hist.1", "hist.2")
    (job.there / "hist.1").write_text("x\n")
    job.move()
    job.do("./static hist.2; [ -s hist.1 ]")
    assert [each.size_bytes for each in client.ls(job.id, "hist.1")] == [2]
    job.begin("cat hist.1")
    [status] = client.wait(job.id, 60)
    assert status.state == "failed" and f"{job.there}/hist.1 at west has been changed" in status.reason
    for words in (["fetch", job.id, tmp_path / "out"], ["cat", job.id, "hist.1"]):
        done = lab.towline(*words, check=False)
        assert done.returncode == 1 and f"{job.there}/hist.1" in done.stderr and "Traceback" not in done.stderr

    (job.there / "hist.1").write_text("1\n")
    [job.id] = client.rerun(first_try := job.id, from_checkpoint=True)
    job.do("echo 3 >> hist.2")
    assert job.finish() == (expected := {"hist.1": b"1\n", "hist.2": b"2\n3\n"})
    assert b"".join(client.cat(first_try, "hist.2")) == (earlier := b"2\n")
    assert arrived(job.there) == expected | {f".towline-delivery/earlier-jobs/pieces/{digest_of(earlier)}": earlier}


def test_a_file_is_not_dropped_once_its_destination_has_gone(client, tmp_path):
    job = Puppet(client, tmp_path)
    job.do("echo January > hist.1")
    client.checkpoint(job.id)
    wait_until(lambda: any(line.kind == "delivered" for line in client.story(job.id)))
    job.there.rename(tmp_path / "lost")
    client.checkpoint(job.id), client.checkpoint(job.id)
    assert job.finish() == arrived(job.there) == {"hist.1": b"January\n"}


def test_work_that_is_rolled_back_is_never_delivered(lab, client, tmp_path):
    job = Puppet(client, tmp_path)
    job.do("head -c 8 /dev/urandom > hist.drawn")
    lab.kill(lab.wait_for_pilot().id)
    wait_until(lambda: len(job.status().incarnations) > 1 and job.status().state == "running" and job.is_done())
    assert not list(job.there.glob("hist.*"))
    job.checkpoint_until((job.there / "hist.drawn").exists)
    first = (job.there / "hist.drawn").read_bytes()
    assert job.finish() == arrived(job.there) == {"hist.drawn": first}


def test_a_fast_writer_waits_for_a_missing_destination_and_then_outgrows_the_quota(client, tmp_path):
    (tmp_path / "there").touch()
    job = Puppet(client, tmp_path)
    job.begin(
        "for n in $(seq 100); do head -c 3000000 /dev/urandom | tee hist.$n | md5sum | sed s/-/hist.$n/; done >sums"
    )
    wait_until(lambda: isinstance(job.status().cause, waits.AwaitsDelivery) and job.status().cause.problem, 120)
    assert f"{job.there} at west: Not a directory" in job.status().reason
    job.there.unlink()
    wait_until(lambda: (job.there / "hist.40").exists(), 200)
    job.move()
    wait_until(job.is_done, 200)
    job.end()
    assert client.wait(job.id, 120)[0].state == "completed"
    subprocess.run(["md5sum", "--check", "--quiet"], input=job.cat("sums"), cwd=job.there, check=True)
    wait_until(lambda: sum(each.sent_bytes for each in client.sites() if each.name == "east") > 300e6)


def test_a_job_is_not_shown_complete_while_a_file_of_the_users_is_in_the_way(lab, client, tmp_path):
    (tmp_path / "in").mkdir()
    for member in "12":
        (tmp_path / member).mkdir(), (tmp_path / member / "a").write_text("mine")
    words = "-n", 1, "--array", "1-2", "--deliver", f"[ab]:east:{tmp_path}/{{member}}"
    ids = lab.towline("submit", *words, "--", "sh", "-c", "echo job | tee a b", cwd=tmp_path / "in").stdout.split()
    wait_until(lambda: all(job.state == "paused" and "in the way" in job.reason for job in client.jobs(ids)))
    assert [(tmp_path / "1" / name).read_text() for name in "ab"] == ["mine", "job\n"]
    assert "cancel it first" in lab.towline("remove", ids[0], check=False).stderr
    (tmp_path / "1/a").unlink()
    client.cancel(ids[1])
    moved_away, given_up = client.wait(ids, 60)
    assert (moved_away.state, moved_away.reason, (tmp_path / "1/a").read_text()) == ("completed", None, "job\n")
    assert given_up.state == "completed" and "not all of its files have been delivered" in given_up.reason
    wait_until(lambda: not list(tmp_path.glob("2/.towline-delivery/*/drafts")), what="the clearing up")
    assert b"".join(client.cat(ids[1], "a")) == b"job\n" and (tmp_path / "2/a").read_text() == "mine"


def test_a_rerun_delivers_again_what_the_user_has_cleared_away(client, tmp_path):
    job = Puppet(client, tmp_path)
    wait_until(lambda: job.status().state == "running", 200)  # a rerun would inherit an earlier put
    job.begin("cat data > hist.1; exit 1")
    assert client.wait(job.id, 60)[0].state == "failed"
    (job.there / "hist.1").unlink()
    [job.id], job.steps = client.rerun(job.id), 0
    job.do("cat data > hist.1")
    assert job.finish() == arrived(job.there) == {"hist.1": DATA}


def test_a_job_under_a_removed_jobs_key_does_not_replace_its_files(lab, client, tmp_path):
    def submit(script):
        words = "submit", "-n", 1, "--key", "gyre", "--deliver", f"hist.*:west:{tmp_path}/there"
        return lab.towline(*words, "--", "sh", "-c", script, cwd=tmp_path / "in").stdout.strip()

    (tmp_path / "in").mkdir()
    client.wait(first := submit("echo first > hist.1; exit 1"), 200)
    wait_until(lambda: lab.towline("remove", first, check=False).returncode == 0)
    second = submit("echo second > hist.1")
    wait_until(lambda: (job := client.status(second)).state == "completed" or "in the way" in (job.reason or ""), 200)
    assert (tmp_path / "there/hist.1").read_text() == "first\n"


LEG = """#!/bin/bash
#SBATCH -n 1
echo leg >> legs; n=$(wc -l < legs)
echo $n >> hist.all; echo $n > hist.last; echo $n > hist.$n
[ $n = 3 ] || sbatch leg.sh
"""


def test_legs_change_the_files_that_earlier_legs_have_delivered(lab, client, tmp_path):
    (tmp_path / "in").mkdir(), (tmp_path / "in/leg.sh").write_text(LEG)
    lab.towline("submit", "--deliver", f"hist.*:west:{tmp_path}/there", "--batch", "leg.sh", cwd=tmp_path / "in")
    wait_until(lambda: len(client.jobs()) == 3, 90)
    ids = sorted((job.id for job in client.jobs()), key=int)
    assert [job.state for job in client.wait(ids, 90)] == ["completed"] * 3
    arrived = {path.name: path.read_text().split() for path in tmp_path.glob("there/hist.*")}
    assert arrived == {"hist.all": [*"123"], "hist.last": ["3"]} | {f"hist.{n}": [n] for n in "123"}
    assert [b"".join(client.cat(leg, "hist.last")) for leg in ids] == [b"1\n", b"2\n", b"3\n"]


def test_run_does_not_append_the_lines_that_were_delivered_to_its_own_directory(lab, client, tmp_path):
    (here := tmp_path / "in").mkdir()
    lab.towline("run", "-n", 1, "--deliver", f"hist.*:west:{here}", "--", "sh", "-c", "echo 1 >> hist.log", cwd=here)
    assert arrived(here) == {"hist.log": b"1\n"}


@contextlib.contextmanager
def chain_delivering_to_its_own_directory(lab, here, script):
    here.mkdir(), (here / "leg.sh").write_text(script)
    command = [TOWLINE, "run", "--deliver", f"hist.*:west:{here}", "--batch", "leg.sh"]
    with subprocess.Popen(command, cwd=here, env=lab.env, stdin=subprocess.DEVNULL) as run:
        try:
            yield run
            assert run.wait(200) == 0
        finally:
            run.kill()


def leg_number(client, number):
    wait_until(lambda: len(client.jobs()) >= number, 200)
    return sorted((job.id for job in client.jobs()), key=int)[number - 1]


def test_run_that_lags_behind_its_legs_leaves_what_later_ones_have_delivered(lab, client, tmp_path):
    script = LEG.replace("echo leg", "until [ -e go ]; do sleep 0.05; done; echo leg")
    with chain_delivering_to_its_own_directory(lab, tmp_path / "in", script) as run:
        first = leg_number(client, 1)
        wait_until(lambda: client.status(first).state == "running", 200)
        run.send_signal(signal.SIGSTOP)
        (tmp_path / "go").touch()
        client.put(first, tmp_path / "go")
        assert client.wait([leg_number(client, 3)], 200)[0].state == "completed"
        run.send_signal(signal.SIGCONT)
    arrived = {path.name: path.read_text().split() for path in tmp_path.glob("in/hist.*")}
    assert arrived == {"hist.all": [*"123"], "hist.last": ["3"]} | {f"hist.{n}": [n] for n in "123"}


RENAMING_LEG = """#!/bin/bash
#SBATCH -n 1
echo leg >> legs
case $(wc -l < legs) in
  1) echo first > hist.1; sbatch leg.sh;;
  2) mv hist.1 previous; sbatch leg.sh;;
  3) until [ -e go ]; do sleep 0.05; done; cat previous > hist.3;;
esac
"""


def test_run_leaves_a_delivered_file_that_a_later_leg_has_renamed_and_reads(lab, client, tmp_path):
    with chain_delivering_to_its_own_directory(lab, here := tmp_path / "in", RENAMING_LEG):
        last = leg_number(client, 3)
        wait_until((here / "previous").exists, 200)
        (tmp_path / "go").touch()
        client.put(last, tmp_path / "go")
    expected = dict.fromkeys(["hist.1", "previous", "hist.3"], "first\n")
    assert {path.name: path.read_text() for path in here.glob("[hp]*")} == expected


REMAKING_LEG = """#!/bin/bash
#SBATCH -n 1 -o /dev/null
echo leg >> legs
case $(wc -l < legs) in
  1) mkdir old again; echo first | tee hist.1 old/hist.2 again/hist.3 notes;;
  2) mv hist.1 hist.aside; rm -r old again notes;;
  3) mv hist.aside hist.1; mkdir again;;
  4) rm hist.1; exit;;
esac
sbatch leg.sh
"""


def test_run_applies_the_legs_removals_but_not_to_what_was_delivered(lab, client, tmp_path):
    with chain_delivering_to_its_own_directory(lab, here := tmp_path / "in", REMAKING_LEG):
        pass
    names = {path.name for path in here.glob("[!.]*")}
    assert names == {"again", "hist.1", "hist.aside", "leg.sh", "legs", "old"}
    assert {(here / name).read_text() for name in ("hist.1", "hist.aside", "old/hist.2", "again/hist.3")} == {"first\n"}
