"""`towline put` on real daemons and processes."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Refusal

UNTIL_STOP = "touch began; until [ -e STOP ]; do sleep 0.05; done"


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    sites = site("east", node_limit=4), site("west", node_limit=4)
    shared = tmp_path_factory.mktemp("shared")
    with running_lab(tmp_path_factory.mktemp("put") / "lab", trace(*sites), stores=1, shared=[str(shared)]) as lab:
        lab.shared = shared
        yield lab
        print(lab.logs())


@pytest.fixture
def client(lab):
    with Client(lab.home) as client:
        yield client


@pytest.fixture
def inputs(tmp_path):
    (tmp_path / "in").mkdir()
    return tmp_path / "in"


@pytest.fixture
def submit(lab, inputs):
    def submit(script, *options, ranks=1):
        words = "-n", ranks, "--checkpoint-every", "1h", *options, "--", "bash", "-c", script
        return lab.towline("submit", *words, cwd=inputs).stdout.split()[0]

    return submit


def until_made(client, job, name="began"):
    wait_until(lambda: client.status(job).state == "running" and name in [each.name for each in client.ls(job)])


def printed(client, job):
    [status] = client.wait([job], 120)
    assert status.state == "completed", status.reason
    return b"".join(client.logs(job)).decode()


def kill_pilots(lab):
    for pilot in lab.busy():
        lab.kill(pilot.id)


def test_all_nodes_see_new_and_replaced_files_also_after_a_restart(lab, client, submit, inputs, tmp_path):
    (tmp_path / "data").mkdir(), (inputs / "forcing").symlink_to(tmp_path / "data")
    (inputs / "params").write_text("old\n")
    then = "cat params; cksum <forcing/new/2020.nc; ./tool; [ params -nt began ]; until [ -e END ]; do sleep 0.05; done"
    job = submit(f"set -e; {UNTIL_STOP}; {then}", ranks=4)
    until_made(client, job)
    (inputs / "forcing/new").mkdir()
    (inputs / "forcing/new/2020.nc").write_bytes(data := random.randbytes(9 << 20))
    (inputs / "params").write_text("new\n"), (tmp_path / "STOP").touch(), (tmp_path / "END").touch()
    (inputs / "tool").write_text("#!/bin/sh\necho tool\n"), (inputs / "tool").chmod(0o755)
    said = lab.towline("put", job, "params", "forcing/new/2020.nc", "tool", tmp_path / "STOP", cwd=inputs).stderr
    assert "params, forcing/new/2020.nc, tool, STOP" in said
    kill_pilots(lab)
    wait_until(lambda: len(client.status(job).incarnations) > 1)
    client.put(job, tmp_path / "END")
    cksum = os.popen(f"cksum <{inputs}/forcing/new/2020.nc").read()
    assert printed(client, job) == f"new\n{cksum}tool\n" * 4
    client.fetch(job, tmp_path / "out")
    assert (tmp_path / "out/forcing/new/2020.nc").read_bytes() == data


def test_a_file_that_the_job_takes_away_does_not_come_back_at_a_restart(lab, client, submit, inputs):
    job = submit("rm -f mail; touch began; until [ -e STOP ]; do [ -e mail ] && cat mail && rm mail; sleep 0.05; done")
    until_made(client, job)
    for text in "one", "two":
        (inputs / "mail").write_text(f"{text}\n")
        client.put(job, inputs / "mail")
        wait_until(lambda: "mail" not in [each.name for each in client.ls(job)])
        kill_pilots(lab)
    (inputs / "STOP").touch()
    client.put(job, inputs / "STOP")
    assert printed(client, job) == "one\ntwo\n"


@pytest.mark.parametrize("is_held", [False, True])
def test_a_put_that_cannot_have_its_effect_places_nothing(lab, client, submit, inputs, tmp_path, is_held):
    (inputs / "table").write_text("old\n"), (inputs / "folder").mkdir()
    job = submit(f"exec 3<table; {UNTIL_STOP}; cat table; ls")
    until_made(client, job)
    client.hold(job) if is_held else None
    for name in "table", "folder", "extra", "STOP":
        (tmp_path / name).write_text("new\n")
    refused = lab.towline("put", job, "extra", "table", cwd=tmp_path, check=False)
    assert refused.returncode == 1 and "the job has table open or mapped" in refused.stderr
    with pytest.raises(Refusal, match="folder is a directory in the job"):
        client.put(job, tmp_path / "folder")
    with pytest.raises(Refusal, match="table is no directory"):
        client.put(job, tmp_path / "extra", to="table")
    client.put(job, tmp_path / "STOP")
    client.release(job)
    assert printed(client, job) == "old\nSTOP\nbegan\nfolder\ntable\n"


def test_waiting_members_of_an_array_start_with_the_files_and_so_does_a_rerun(lab, client, submit, inputs, tmp_path):
    first = submit(UNTIL_STOP)
    submit("cat obs/day/1", "--needs", first, "--array", "1-3", "--name", "gyre")
    (tmp_path / "day").mkdir(), (tmp_path / "day/1").write_text("seen\n"), (tmp_path / "STOP").touch()
    lab.towline("put", "gyre:1-3", "day", "--to", "obs", cwd=tmp_path)
    client.put(first, tmp_path / "STOP")
    assert [printed(client, f"gyre:{member}") for member in (1, 2, 3)] == ["seen\n"] * 3
    [again] = client.rerun("gyre:2")
    client.remove(client.ids(["gyre:1", "gyre:3"]))
    assert printed(client, again) == "seen\n"


def test_a_job_fails_if_files_from_another_job_leave_no_place_for_a_put(client, submit, tmp_path):
    first = submit(f"mkdir obs; touch obs/1; {UNTIL_STOP}")
    job = submit("true", "--input-from", f"{first}:obs", "--retries", 1)
    (tmp_path / "obs").touch(), (tmp_path / "STOP").touch()
    client.put(job, tmp_path / "obs")
    client.put(first, tmp_path / "STOP")
    [status] = client.wait([job], 120)
    assert status.state == "failed" and "obs is a directory in the job" in status.reason


def test_a_rerun_goes_on_with_the_files_that_a_held_job_had_yet_to_get(client, submit, inputs):
    job = submit(f"{UNTIL_STOP}; echo stopped")
    until_made(client, job)
    client.hold(job)
    (inputs / "STOP").touch()
    client.put(job, inputs / "STOP")
    client.cancel(job)
    assert printed(client, *client.rerun(job, from_checkpoint=True)) == "stopped\n"


@pytest.mark.parametrize("has_later_step", [False, True])
def test_with_checkpoints_between_steps_files_come_there_or_not_at_all(lab, client, submit, inputs, has_later_step):
    script = f"touch began; until [ -e {lab.shared}/{has_later_step} ]; do sleep 0.05; done; ls"
    options = "--checkpoint", "files", "--env", f"TOWLINE_WRITABLE={lab.shared}"
    job = submit(script, *options, *["--after", "cat late"] * has_later_step)
    until_made(client, job)
    (inputs / "late").write_text("late\n")
    with ThreadPoolExecutor() as pool:
        put = pool.submit(lab.towline, "put", job, "late", cwd=inputs, check=False)
        wait_until(lambda: "between two steps" in (client.status(job).reason or ""))
        wait_until(lambda: client.status(job).saving)
        (lab.shared / str(has_later_step)).touch()
    assert printed(client, job) == "began\n" + "late\n" * has_later_step
    assert put.result().returncode == (not has_later_step)
    assert has_later_step or "the job ended first" in put.result().stderr


def test_bad_requests_are_refused(lab, client, submit, inputs, tmp_path):
    job = submit("true")
    for folder in "a", "b":
        (tmp_path / folder).mkdir(), (tmp_path / folder / "x").touch()
    os.mkfifo(tmp_path / "pipe")
    printed(client, job)
    waiting = submit("true", "--needs", stuck := submit(UNTIL_STOP))
    for words, cause in (
        ([job, "a/x"], "it has ended already"),
        ([waiting, "none"], "there is no such file"),
        ([waiting, "pipe"], "it is no file or directory"),
        ([waiting, "a/x", "b/x"], "would both become x"),
        ([waiting, "a/x", "--to", "../up"], "not inside the job's directory"),
        ([waiting, "in"], "the job's whole directory"),
        (["999", "a/x"], "you have no job 999"),
    ):
        refused = lab.towline("put", *words, cwd=tmp_path, check=False)
        assert refused.returncode == 1 and cause in refused.stderr, refused.stderr
    assert not client.status(waiting).events
    client.cancel(stuck)


def test_a_file_that_is_named_by_its_real_path_keeps_its_place(client, submit, inputs, tmp_path):
    (data := tmp_path / "data").mkdir(), (out := tmp_path / "deep/out").mkdir(parents=True)
    (inputs / "forcing").symlink_to(data), (data / "wind").write_text("old\n"), (out / "note").write_text("old\n")
    job = submit(f"{UNTIL_STOP}; cat forcing/wind {out}/note {out}/new/flag; ls", "--writes", out)
    until_made(client, job)
    (out / "new").mkdir()
    for file in (files := [data / "wind", out / "note", out / "new/flag", tmp_path / "STOP"]):
        file.write_text("new\n")
    client.put(job, files)
    assert sorted(printed(client, job).split()) == ["STOP", "began", "forcing", *["new"] * 3]


def test_names_that_are_one_file_for_the_user_and_the_job_stay_so(client, submit, inputs):
    for name in ("target", "first", "left", "both", "own"):
        (inputs / name).write_text("old\n")
    for link, target in {"link": "target", "moved": "left", "turned": "own"}.items():
        (inputs / link).symlink_to(target)
    for link, target in {"second": "first", "parted": "first", "both2": "both"}.items():
        os.link(inputs / target, inputs / link)
    before = "ln -sf left turned; rm parted; echo old >parted"
    after = "echo more >>first; echo $(cat target second both2 moved turned) / $(cat left parted own)"
    until_made(client, job := submit(f"{before}; {UNTIL_STOP}; {after}"))
    (inputs / "moved").unlink()
    for file in (files := [inputs / name for name in ("link", "first", "both", "both2", "moved", "turned", "STOP")]):
        file.write_text("new\n")
    client.put(job, files)
    assert printed(client, job) == "new new more new new new / old old old\n"


def test_a_branchs_template_is_not_put_unfilled(client, submit, inputs):
    (inputs / "nml").write_text("seed={member}\n"), (inputs / "link").symlink_to("nml")
    until_made(client, parent := submit(UNTIL_STOP))
    members = client.branch(parent, array="1-2", templates=[inputs / "nml"])
    for name in ("nml", "link"):
        with pytest.raises(Refusal, match="would not fill"):
            client.put(members, inputs / name)
    client.cancel([parent, *members])


def test_a_link_that_was_put_stays_a_link_when_the_job_is_fetched(lab, client, submit, inputs, tmp_path):
    (tmp_path / "nml").write_text("old\n"), (inputs / "nml").symlink_to("../nml")
    until_made(client, job := submit(f"{UNTIL_STOP}; cat nml"))
    (inputs / "nml").write_text("new\n"), (inputs / "STOP").touch()
    client.put(job, [inputs / "nml", inputs / "STOP"])
    assert printed(client, job) == "new\n"
    lab.towline("fetch", job, ".", cwd=inputs)
    assert (inputs / "nml").is_symlink() and (tmp_path / "nml").read_text() == "new\n"


@pytest.mark.parametrize("is_branch", [True, False], ids=["branch", "submission"])
def test_a_template_is_filled_under_all_its_names(lab, client, submit, inputs, is_branch):
    for name in ("target", "first"):
        (inputs / name).write_text(name + "{member}\n")
    (inputs / "link").symlink_to("target"), os.link(inputs / "first", inputs / "second")
    script, words = "echo $(cat link target first second)", ("--array", "7", "--template=link", "--template=second")
    if is_branch:
        until_made(client, parent := submit(f"{UNTIL_STOP}; {script}"))
        (inputs / "STOP").touch()
        job = lab.towline("branch", parent, *words, "--file", "STOP", cwd=inputs).stdout.split()[0]
        client.cancel(parent)
    else:
        job = submit(script, *words)
    assert printed(client, job) == "target7 target7 first7 first7\n"
    lab.towline("fetch", job, ".", cwd=inputs)
    assert (inputs / "link").is_symlink() and (inputs / "second").samefile(inputs / "first")
    assert (inputs / "link").read_text() + (inputs / "first").read_text() == "target{member}\nfirst{member}\n"


def test_a_template_outside_is_filled_under_each_link_to_it(client, submit, inputs, tmp_path):
    (tmp_path / "common").write_text("{member}\n"), (tmp_path / "other").mkdir()
    (tmp_path / "other" / "common").write_text("namesake\n"), (inputs / "d").symlink_to("../other/common")
    (
        (inputs / "a").symlink_to("../common"),
        (inputs / "b").symlink_to(tmp_path / "common"),
        (inputs / "c").symlink_to("b"),
    )
    assert printed(client, submit("cat a b c d", "--array", "7", "--template=a")).split() == [*"777", "namesake"]
