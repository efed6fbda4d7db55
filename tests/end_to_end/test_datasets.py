"""`--dataset` on real daemons and processes. East and west hold the data, and the pool does not."""

import hashlib
import itertools
import os
import random
import shutil
import subprocess

import pytest

from tests.support.command import TOWLINE
from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.scenario import files_of
from towline.client import Client, Job, Refusal
from towline.protocol.deployment import Timing

WINDS = random.Random(1).randbytes(9_000_000)
SUM = hashlib.md5(WINDS).hexdigest()
AWAIT_GO = "until [ -e go ]; do sleep 0.05; done"
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    sites = [site(name, slots_per_node=1) for name in ("east", "west", "pool")]
    timing = Timing(lease_s=6.0, patience_s=30.0)
    with running_lab(tmp_path_factory.mktemp("datasets") / "lab", trace(*sites), timing=timing) as lab:
        yield lab


class Forcing:
    """A new dataset, of which the daemons learn as they run. Its content is in no site's cache yet."""

    def __init__(self, lab, top, sites=("east", "west")):
        self.lab, self.top, self.name, self.here = lab, top, f"era{next(NUMBERS)}", top / "run"
        self.east, self.west, self.rain = top / "east/era", top / "west/data/era", f"rain of {self.name}\n"
        self.here.mkdir(), (self.east / "1990").mkdir(parents=True)
        (self.east / "1990/winds").write_bytes(WINDS), (self.east / "1990/rain").write_text(self.rain)
        (self.east / "empty").touch(), (self.east / "latest").symlink_to("1990")
        shutil.copytree(self.east, self.west, symlinks=True)
        with open(lab.home / "deployment.toml", "a") as file:
            file.write(f"\n[datasets.{self.name}]\n" + "".join(f'{at} = "{getattr(self, at)}"\n' for at in sites))
        self.client = Client(lab.home)

    def submit(self, script, ranks=1, **options):
        options = {"sites": "pool", "datasets": self.name, **options}
        return self.client.submit(Job(ranks=ranks, command=["bash", "-ec", script], input=self.here, **options))[0]

    def go(self, job):
        (self.top / "go").touch()
        self.client.put(job, self.top / "go")

    def output_of(self, job):
        [status] = self.client.wait([job], 200)
        assert status.state == "completed", status.reason
        return self.lab.towline("logs", job).stdout

    def failure_of(self, job):
        [status] = self.client.wait([job], 200)
        assert status.state == "failed"
        return status.reason

    def cached_at(self, name):
        return {path.read_bytes() for path in self.lab.home.glob(f"sites/{name}/*/datasets/pieces/*/*")}


@pytest.fixture
def make(lab, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    made = []
    yield lambda **options: made.append(Forcing(lab, tmp_path, **options)) or made[-1]
    for each in made:
        each.client.cancel([job.id for job in each.client.jobs()], by_id=True)
        each.client.close()


def test_a_job_sees_it_at_each_sites_path_and_through_links_and_none_of_it_comes_back(lab, make, tmp_path):
    era = make()
    (era.here / "forcing").symlink_to("../west/data/era")
    script = f"cd {era.east}; stat -c '%n %s %a %Y' 1990/* empty; ls; cd - >/dev/null; md5sum <forcing/latest/winds"
    script += f"; tail -c +5000000 {era.west}/1990/winds | md5sum >sum"
    stock = subprocess.check_output(["bash", "-ec", script], cwd=era.here, text=True)
    expected = (era.here / "sum").read_bytes()
    (era.here / "sum").unlink()
    words = "run", "-n", 1, "--site", "pool", "--dataset", era.name, "--", "bash", "-ec", script
    assert lab.towline(*words, cwd=era.here).stdout == stock
    assert sorted(os.listdir(era.here)) == ["forcing", "sum"] and (era.here / "sum").read_bytes() == expected
    assert WINDS[: 4 << 20] in era.cached_at("pool") and era.rain.encode() not in era.cached_at("pool")
    lab.towline("fetch", "last", there := tmp_path / "far/away")
    assert os.readlink(there / "forcing") == str(era.west)


def test_each_sites_path_is_a_directory_that_tools_enter(make):
    era = make()
    script = f"for top in {era.east} {era.west}; do find $top -type f | sort; tar cP $top | tar tP | sort; done"
    assert era.output_of(era.submit(script)) == subprocess.check_output(["bash", "-ec", script], text=True)


def test_a_changed_or_purged_file_comes_from_another_site_also_after_a_move(make):
    era = make()
    script = f"exec 3<{era.east}/1990/winds; head -c 10 <&3 >start.$PMI_RANK; {AWAIT_GO}"
    job = era.submit(f"{script}; cat start.$PMI_RANK - <&3 | md5sum; cat {era.east}/1990/rain", ranks=2, sites="east")
    wait_until(lambda: era.client.status(job).state == "running" and len(era.client.ls(job)) == 2, 200)
    assert "has changed" not in era.lab.towline("cat", job, era.west / "empty").stderr
    era.client.hold([job])
    assert "lies in a dataset" in era.lab.towline("ls", job, era.west, check=False).stderr
    before = (era.east / "1990/winds").stat()
    (era.east / "1990/winds").write_bytes(WINDS[::-1]), (era.east / "1990/rain").unlink()
    os.utime(era.east / "1990/winds", ns=(before.st_atime_ns, before.st_mtime_ns))
    era.client.release([job]), era.go(job)
    assert era.output_of(job) == f"{SUM}  -\n{era.rain}" * 2
    assert era.client.status(job).incarnations[-1].resumed_from


def test_a_file_that_no_site_has_fails_the_job_by_name_and_a_rerun_reads_the_same_version(make):
    era = make()
    job = era.submit(f"{AWAIT_GO}; cat {era.east}/1990/rain")
    wait_until(lambda: era.client.status(job).state == "running", 200)  # so that `go` comes with a checkpoint
    (era.east / "1990/rain").unlink(), (era.west / "1990/rain").write_text("snow\n"), era.go(job)
    reason = era.failure_of(job)
    assert f"{era.east}/1990/rain at east is gone" in reason and f"{era.west}/1990/rain at west has changed" in reason
    (era.east / "1990/rain").write_text(era.rain)
    assert era.output_of(era.client.rerun(job, from_checkpoint=True)[0]) == era.rain


def test_what_only_one_site_has_is_stored_before_the_job_is_accepted(lab, make):
    era = make(sites=["west"])
    script = f"{AWAIT_GO}; md5sum <{era.west}/1990/winds; cat {era.west}/1990/rain"
    done = lab.towline("submit", "-n", 1, "--dataset", era.name, "--", "bash", "-ec", script, cwd=era.here)
    assert "2 files (9.0 MB) at only one site" in done.stderr
    shutil.rmtree(era.west), era.go(job := done.stdout.strip())
    assert era.output_of(job) == f"{SUM}  -\n{era.rain}"


@pytest.mark.parametrize("change", ["echo x >>1990/rain", "touch new", "rm empty", "ln empty $OLDPWD"])
def test_a_change_fails_the_job(make, change):
    era = make()
    assert "part of a dataset" in era.failure_of(era.submit(f"cd {era.east}; {change}"))
    assert files_of(era.east) == files_of(era.west)


def test_a_put_into_it_is_refused_and_the_job_goes_on(make):
    era = make()
    era.here = era.east.parent
    job = era.submit(f"{AWAIT_GO}; cat era/1990/rain")
    with pytest.raises(Refusal, match="in the place of a dataset"):
        era.client.put(job, era.west)
    era.go(job)
    assert era.output_of(job) == era.rain


def test_a_key_stands_for_the_content_and_not_for_the_copies(make):
    era = make()
    job = era.submit("true", key=era.name)
    (era.east / "1990/rain").unlink()
    assert era.submit("true", key=era.name) == job
    (era.west / "1990/rain").write_text("snow\n")
    with pytest.raises(Refusal, match="difference in the datasets"):
        era.submit("true", key=era.name)


def test_later_legs_and_jobs_that_take_files_have_it_too_even_inside_the_input_directory(lab, make, tmp_path):
    era = make()
    era.here = era.east.parent
    lines = "#!/bin/bash", "#SBATCH -n 1", f"#TOWLINE --dataset {era.name}", "srun cat era/latest/rain >>hist"
    (era.here / "leg.sh").write_text("\n".join([*lines, "[ $(wc -l <hist) = 2 ] || sbatch leg.sh\n"]))
    first = lab.towline("submit", "--deliver", f"hist:west:{tmp_path}/there", "leg.sh", cwd=era.here).stdout.strip()
    era.output_of(first), era.output_of(second := str(int(first) + 1))
    assert files_of(tmp_path / "there")["hist"] == era.rain.encode() * 2
    assert era.output_of(era.submit("cat hist era/1990/rain", input_from=f"{second}:*")) == era.rain * 3
    era.client.fetch(second, tmp_path / "out")
    assert "era" not in os.listdir(tmp_path / "out")


def test_links_into_one_inside_the_input_directory_lead_there_from_any_copy(make, tmp_path):
    era = make()
    era.here = era.west.parents[1]
    script = "mkdir d; ln -s ../data/era/1990/rain d/a; ln -s $PWD/data/era b; ln -s d/a c; ln -s data/none e"
    era.output_of(job := era.submit(script))
    for there in (tmp_path / "far/away", era.here):
        era.client.fetch(job, there)
        assert {(there / name).read_text() for name in ("d/a", "b/latest/rain", "c")} == {era.rain}
        assert os.readlink(there / "e") == "data/none"
    assert os.readlink(era.here / "d/a") == "../data/era/1990/rain"


@pytest.mark.parametrize("changes", [False, True])
def test_a_folder_that_was_made_to_hold_it_comes_back_only_if_the_job_changes_it(lab, make, tmp_path, changes):
    era = make()
    work = "mkdir -p west/data; cat west/data/era/1990/rain" + " >west/data/copy" * changes
    job = f"{TOWLINE} run -n 2 --dataset {era.name} -- bash -ec '[ $PMI_RANK = 1 ] || exit 0; {work}'"
    look = "cat west/data/copy; ls -d ??st/ ??st/*/* 2>&-"
    script = f"mount -t tmpfs none {tmp_path} && cd {tmp_path} && {job} && {{ {look}; :; }}"  # empty for the submitter
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
    done = subprocess.run(command, env=lab.env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, era.rain + "west/\nwest/data/copy\n" * changes), done.stderr


def test_a_folder_above_it_is_still_outside_the_job(make):
    era = make()
    assert "outside its working directory" in era.failure_of(era.submit(f"touch {era.west}/../new"))


def test_what_cannot_be_right_is_refused_and_the_doctor_says_so_too(lab, make):
    era = make()

    def doctor():
        lines = lab.towline("doctor", "--no-pilot", "west", check=False).stdout.splitlines()
        return next(line for line in lines if f"dataset {era.name}" in line)

    assert "5 names" in doctor()
    with pytest.raises(Refusal, match=f"no dataset called 'ocean': there .*{era.name}"):
        era.submit("true", datasets="ocean")
    with pytest.raises(Refusal, match="which no job may change"):
        era.submit("true", writes=str(era.east / "1990"))
    (era.west / "1990/rain").write_text("snow\n")
    with pytest.raises(Refusal, match=r"1990/rain at east and .*1990/rain at west differ"):
        era.submit("true")
    assert "differ" in doctor()
    (era.west / "1990/rain").unlink(), (era.west / "keys").symlink_to(lab.home / "credentials")
    with pytest.raises(Refusal, match=r"keys at west is a link to .*outside the dataset"):
        era.submit("true")
    shutil.rmtree(era.east), shutil.rmtree(era.west)
    with pytest.raises(Refusal, match="cannot be listed: No such file"):
        era.submit("true")
    era.east.mkdir()
    with pytest.raises(Refusal, match=r"era at east is empty\. Check that it is mounted"):
        era.submit("true")


@pytest.mark.parametrize("by", ["script", "rerun"])
def test_a_job_that_takes_its_version_from_another_has_the_copies_counted_again(lab, make, by):
    era = make()
    head = f"#!/bin/bash\n#SBATCH -n 1\n#TOWLINE --dataset {era.name}\n{AWAIT_GO}\nrm go\n"
    (era.here / "one.sh").write_text(head + "sbatch two.sh\n")
    (era.here / "two.sh").write_text(head + f"md5sum <{era.east}/1990/winds; cat {era.east}/1990/rain\n")
    first = lab.towline("submit", "one.sh" if by == "script" else "two.sh", cwd=era.here).stdout.strip()
    (era.west / "1990/winds").unlink(), (era.west / "1990/rain").write_text("snow\n")
    era.go(first) if by == "script" else era.client.cancel([first])
    era.client.wait([first], 200)
    second = str(int(first) + 1) if by == "script" else era.client.rerun(first)[0]
    (era.east / "1990/winds").unlink(), (era.east / "1990/rain").unlink()
    era.go(second)
    assert era.output_of(second) == f"{SUM}  -\n{era.rain}"
