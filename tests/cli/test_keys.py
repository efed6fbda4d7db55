"""A key gives the same jobs for the same submission, and for nothing else. A request is carried out once."""

import asyncio
import json
import multiprocessing
import os
import signal
import threading
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tests.end_to_end.test_installed_programs import write
from tests.programs.test_resolve import compile_c
from tests.support.lab import wait_until
from towline.cli import launch
from towline.client import Client, Job, Refusal, repeats, upload
from towline.client.members import expand
from towline.client.upload import Submission
from towline.net.leader import LeaderConnection
from towline.protocol import api
from towline.store.client import StoreClient


@pytest.fixture
def client(towline):
    towline("submit", "-n", 1, "true")
    with Client(towline.home) as client:
        client.wait(["1"])
        yield client


def job_of(towline, command="true", **fields):
    return Job(command=command, ranks=1, input=str(towline.cwd), **fields)


def test_what_a_job_brings_is_compared_by_content(towline, client, tmp_path):
    (wind := tmp_path / "forcing/day/wind").parent.mkdir(parents=True)
    wind.write_text("monday")
    job = job_of(towline, key="k", bring=[str(tmp_path / "forcing")])
    first, before = client.submit(job), wind.stat()
    os.utime(wind, (0, 0))
    assert client.submit(job) == first
    wind.write_text("friday")
    os.utime(wind, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(Refusal, match="used for job 2, with a difference in the program, libraries or environment"):
        client.submit(job)


def python_job(towline, tmp_path, text, **fields):
    """Its script lies outside its inputs, beside a file of settings and an empty list of ids."""
    (code := tmp_path / "code").mkdir()
    for name, content in {
        "model.py": f"import os, time\nos.chdir({str(code)[1:]!r}.join(('/', '')))\n{text}",
        "settings": "1",
        "ids": "",
    }.items():
        (code / name).write_text(content)
    return code, job_of(towline, f"/usr/bin/python3 {code}/model.py", key="k", **fields)


@pytest.mark.parametrize("software", ["mine", None])
def test_once_a_job_has_ended_only_what_it_has_read_beside_its_script_counts(towline, client, tmp_path, software):
    code, job = python_job(towline, tmp_path, "open('settings').read(); os.path.exists('stop')", software=software)
    assert client.wait(first := client.submit(job))[0].state == "completed"
    (code / "results").mkdir()
    (code / "ids").write_text("2")
    assert client.submit(job) == first
    (code / "stop").touch()
    with pytest.raises(Refusal, match=f"job 2, which has looked at {code}/stop, and that is new"):
        client.submit(job)
    (code / "stop").unlink()
    (code / "settings").write_text("2")
    with pytest.raises(Refusal, match=f"job 2, which has looked at {code}/settings, and that has changed"):
        client.submit(job)


@pytest.mark.parametrize("software", ["mine", None])
def test_a_new_file_in_a_folder_that_the_job_has_listed_is_no_repeat(towline, client, tmp_path, software):
    code, job = python_job(towline, tmp_path, "print(os.listdir())", software=software)
    assert client.wait(first := client.submit(job))[0].state == "completed"
    assert client.submit(job) == first
    (code / "obs.csv").touch()
    with pytest.raises(Refusal, match=f"looked at {code}, and obs.csv is new there"):
        client.submit(job)


@pytest.mark.parametrize("name", ["ids", "obs.csv"])
def test_until_a_job_has_ended_all_that_went_beside_its_script_counts(towline, client, tmp_path, name):
    code, job = python_job(towline, tmp_path, "time.sleep(600)", software="mine")
    first = client.submit(job)
    assert client.submit(job) == first
    (code / name).write_text("2")
    with pytest.raises(Refusal, match=f"{code}/{name} is not as it was then. That job may yet read it"):
        client.submit(job)
    client.cancel(first)


def test_a_submission_that_another_overtakes_is_compared_too(towline, client, tmp_path, monkeypatch):
    code, job = python_job(towline, tmp_path, "open('settings').read()", software="mine")
    client.wait(client.submit(job))
    (code / "settings").write_text("2")
    check = Submission.check

    async def find_the_key_free(submission):
        return (await check(submission))[0], False

    monkeypatch.setattr(Submission, "check", find_the_key_free)
    with pytest.raises(Refusal, match="settings, and that has changed"):
        client.submit(job)


def test_what_a_job_has_read_counts_while_it_runs_is_held_and_has_moved(towline, client):
    towline.script("go", "cat ../data/forcing; touch read; sleep 600")
    data, old, new = (towline.cwd.parent / name for name in ("data", "old", "new"))
    write(towline.cwd.parent, {"data/forcing": "old", "new/forcing": "new"})
    job = job_of(towline, "./go", key="k")
    [id] = client.submit(job)

    def only_the_old_file_passes():
        assert client.submit(job) == [id]
        data.rename(old)  # the file in it keeps all its times
        new.rename(data)
        with pytest.raises(Refusal, match="forcing, and that has changed"):
            client.submit(job)
        data.rename(new)
        old.rename(data)

    wait_until(lambda: "read" in [each.name for each in client.ls(id)], what="the job to read")
    only_the_old_file_passes()
    client.hold([id])
    only_the_old_file_passes()
    client.release([id])
    only_the_old_file_passes()
    wait_until(lambda: client.status(id).state == "running", what="the job to run again")
    only_the_old_file_passes()
    client.cancel([id])
    only_the_old_file_passes()


@pytest.mark.parametrize("edited", ["model.py", "physics.py", "tuning.py", "namelist", "tool", "libdrag.so"])
def test_code_and_data_that_stay_where_they_are_on_one_machine_are_compared(towline, client, tmp_path, edited):
    (code := tmp_path / "code").mkdir()
    write(code, {"physics.py": "", "namelist": ""})
    compile_c(code, "libdrag.so", "int drag(void) { return 0; }", "-shared")
    compile_c(code, "tool", "int drag(void); int main(void) { return drag(); }", "-L.", "-ldrag", "-Wl,-rpath,$ORIGIN")
    uses = "open(__file__[:-8] + 'namelist').read(); assert not os.system(__file__[:-8] + 'to' + 'ol')"
    (code / "model.py").write_text(f"import os, physics\n{uses}\ntry: import tuning\nexcept ImportError: pass\n")
    job = job_of(towline, f"/usr/bin/python3 {code}/model.py", key="k")
    assert client.wait(first := client.submit(job))[0].state == "completed"
    (code / "ids").touch()
    assert client.submit(job) == first
    with (code / edited).open("a") as file:
        file.write("\n")
    with pytest.raises(Refusal, match=f"which has looked at .*{edited}"):
        client.submit(job)


def test_a_job_that_changes_what_it_may_write_outside_is_still_repeated(towline, client, tmp_path):
    (tmp_path / "tally").mkdir()
    command = ["sh", "-c", "cat ../tally/n; echo 1 >> ../tally/n; ls ../tally"]
    job = job_of(towline, command, key="k", env={"TOWLINE_WRITABLE": str(tmp_path / "tally")})
    job.command[2] = job.command[2].replace("..", str(tmp_path))
    assert client.wait(first := client.submit(job))[0].state == "completed"
    assert client.submit(job) == first


@pytest.mark.parametrize("software", ["mine", None])
def test_a_job_with_no_record_is_compared_by_all_that_went_or_refused(towline, client, tmp_path, monkeypatch, software):
    code, job = python_job(towline, tmp_path, "", software=software)
    client.wait(first := client.submit(job))
    decode = repeats.decode_snapshot
    monkeypatch.setattr(repeats, "decode_snapshot", lambda *words: replace(decode(*words), looks=None))
    if software:
        assert client.submit(job) == first
        (code / "ids").write_text("2")
    with pytest.raises(Refusal, match="ids is not as it was" if software else "ran under an earlier release"):
        client.submit(job)


def test_cancel_and_remove_refuse_a_number_that_is_another_jobs_name(towline, client):
    client.wait(client.submit(job_of(towline, name="1")))
    for destroy in (client.cancel, client.remove):
        with pytest.raises(Refusal, match="'1' is the name of job 2, and also stands for 1"):
            destroy("1")
    assert [job.id for job in client.cancel("1-1")] == ["1"]
    client.remove(["1", "2"])  # both readings give the same jobs
    assert not client.jobs()


def test_the_loaders_cache_is_no_part_of_a_submission(towline, client, tmp_path, monkeypatch):
    def submit(key, cache):
        [member] = expand(job_of(towline, software="mine"), client.home.deployment)
        assert member.bundle["root/etc/ld.so.cache"]
        (tmp_path / "cache").write_bytes(Path("/etc/ld.so.cache").read_bytes() + cache)
        member.bundle["root/etc/ld.so.cache"] = member.software["root/etc/ld.so.cache"] = tmp_path / "cache"
        return client.submit_members([member], key)

    assert submit("k", b"") == submit("k", b"more")
    with monkeypatch.context() as patches:  # as the release before made its ids
        patches.setattr(upload, "_LOADERS_CACHE", "")
        patches.setattr(upload, "lasting_settings", lambda data: data)
        first = submit("old", b"")
    assert submit("old", b"") == first


def test_the_same_standard_input_is_a_repeat_and_another_is_not(towline, client):
    words = "run", "--key", "k", "-n", 1, "--output", towline.cwd.parent / "out", "cat"
    assert [towline(*words, input="dt=300").stdout for _ in range(2)] == ["dt=300"] * 2
    assert "this key was used for job 2" in towline(*words, input="dt=600", status=1).stderr


def test_a_removed_member_is_still_compared(towline, client, tmp_path):
    (table := tmp_path / "table.csv").write_text("x\n1\n2\n")
    job = job_of(towline, key="k", parameters=str(table))
    client.wait(ids := client.submit(job))
    client.remove([ids[1]])
    assert client.submit(job) == ids
    table.write_text("x\n1\n7\n")
    with pytest.raises(Refusal, match="member 2, which has been removed, differs"):
        client.submit(job)


def test_a_repeat_needs_neither_its_sources_nor_a_store(towline, client, monkeypatch):
    source = job_of(towline, "touch f", name="source")
    [first] = client.submit(source)
    job = job_of(towline, key="k", input_from=["source:f"])
    client.wait(ids := client.submit(job))
    client.remove([first])
    with monkeypatch.context() as patches:
        patches.delattr(StoreClient, "writer")
        assert client.submit(job) == ids
        with pytest.raises(Refusal, match="a difference in the jobs that it needs"):
            client.submit(job_of(towline, key="k", input_from=["source:g"]))
        with pytest.raises(Refusal, match="you have no job source"):
            client.submit(job_of(towline, key="other", input_from=["source:f"]))
    client.submit(source)
    with pytest.raises(Refusal, match="a difference in the jobs that it needs"):
        client.submit(job)


@pytest.mark.parametrize("arrives", ["before", "after"])
def test_an_interrupted_submission_leaves_no_job_running(towline, client, monkeypatch, arrives):
    call, held_up = LeaderConnection.call, []

    async def interrupt(connection, request, reply=None):
        if not isinstance(request, api.Submit) or request.dry_run or held_up:
            return await call(connection, request, reply)
        held_up.append(request)
        if arrives == "before":
            await call(connection, request, reply)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        await asyncio.get_running_loop().create_future()

    monkeypatch.setattr(LeaderConnection, "call", interrupt)
    earlier = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            client.submit(job_of(towline, "sleep 600"))
    finally:
        signal.signal(signal.SIGUSR1, earlier)
    if arrives == "before":
        assert client.wait(["2"])[0].state == "cancelled"
    else:
        with pytest.raises(Refusal, match="withdrawn"):
            client._call(held_up[0], list)
        assert [job["id"] for job in json.loads(towline("status", "--json").stdout)] == ["1"]


@pytest.mark.parametrize("arrives", ["before", "after"])
def test_an_interrupted_rerun_leaves_no_job_running(towline, client, monkeypatch, arrives):
    client.cancel(first := client.submit(job_of(towline, "sleep 600")))
    call, held_up = Client._call, []

    def interrupt(self, request, reply):
        if not isinstance(request, api.Rerun):
            return call(self, request, reply)
        held_up.append(request)
        if arrives == "before":
            call(self, request, reply)
        raise KeyboardInterrupt

    monkeypatch.setattr(Client, "_call", interrupt)
    with pytest.raises(KeyboardInterrupt):
        client.rerun(first)
    if arrives == "before":
        assert client.wait(["3"], timeout_s=120)[0].state == "cancelled"
    else:
        with pytest.raises(Refusal, match="withdrawn"):
            call(client, held_up[0], list)
        assert [job.id for job in client.jobs()] == ["1", "2"]


@pytest.mark.parametrize("is_shared", [False, True])
def test_an_interrupted_submission_frees_its_key_unless_another_has_been_given_its_jobs(towline, client, is_shared):
    job = job_of(towline, "sleep 600", key="k", array="1-2%1")
    interrupted = Submission(client._session, expand(job, client.home.deployment), job.key)
    first = client._run(interrupted.send(None))
    if is_shared:
        assert client.submit(job) == first
    for _ in range(2):
        client._run(interrupted.withdraw())
        assert client.submit(job) == (first if is_shared else ["4", "5"])
    if not is_shared:
        assert {each.state for each in client.wait(first)} == {"cancelled"}
        client.remove(first)
    wait_until(lambda: client.status(client.submit(job)[0]).state == "running", what="the job to run")


def test_requests_that_come_again_after_later_ones_change_nothing(towline, client, monkeypatch):
    call, sent = LeaderConnection.call, []

    async def record(connection, request, reply=None):
        sent.append(request)
        return await call(connection, request, reply)

    with monkeypatch.context() as patches:
        patches.setattr(LeaderConnection, "call", record)
        [removed] = client.submit(job_of(towline))
        client.wait([removed])
        client.remove(["last"])
        client.drain("local")
        client.submit(job_of(towline, "sleep 600", name="model"))
        client.cancel(["model"])
        [job] = client.rerun(["model"])
        client.hold(["model"])
        client.release(["model"])
        client.set_priority([job], 5)
        client.set_priority([job], 9)
        client.drain("local", draining=False)
        next(jobs for jobs in client.watch([job]) if jobs[0].state == "running")

    def state():
        priorities = [line.text for line in client.story(job) if "priority" in line.text]
        return [(each.id, each.state, each.held) for each in client.jobs()], priorities, client.sites()[0].draining

    before = state()
    for request in reversed(sent):
        if isinstance(request, api.Submit) and request.specs[0].name == "true" and not request.dry_run:
            with pytest.raises(Refusal, match="its jobs removed"):
                client._call(request, object)
        elif not isinstance(request, api.GetJobs | api.AwaitChange):
            client._call(request, object)
        assert state() == before, request
    client.cancel([job])


def test_a_cycle_by_names_can_be_submitted_again(towline, client):
    def cycles():
        for number in (1, 2):
            yield client.submit(job_of(towline, key=f"f{number}", name="forecast"))
            yield client.submit(job_of(towline, key=f"a{number}", needs=["forecast"]))

    assert list(cycles()) == list(cycles()) == [["2"], ["3"], ["4"], ["5"]]


def test_an_empty_list_means_no_job(client):
    assert client.rerun([]) == client.cancel([]) == client.wait([]) == []
    client.remove([])
    assert list(client.watch([])) == [[]]
    assert [job.id for job in client.jobs()] == ["1"]


def test_a_repeat_may_come_from_another_terminal_or_with_other_flags_of_make(towline, client, monkeypatch):
    job, firsts = job_of(towline, ["sh", "-c", "echo $TERM"], key="k"), []
    for flags, terminal in (("", "xterm"), ("k -j2 --jobserver-auth=3,4", "screen")):
        for name, value in {"MAKEFLAGS": flags, "TERM": terminal, "GNOME_TERMINAL_SCREEN": f"/{terminal}"}.items():
            monkeypatch.setenv(name, value)
        firsts += client.submit(job)
    client.wait(firsts)
    assert firsts == ["2", "2"] and b"".join(client.logs("2")) == b"xterm\n"
    monkeypatch.delenv("STY", raising=False)
    for name in ("TERM", "WINDOW", "COLUMNS", "WT_OCEAN"):
        with monkeypatch.context() as patches, pytest.raises(Refusal, match="libraries or environment"):
            patches.setenv(name, "12345")
            client.submit(job)


def test_a_key_whose_id_counted_the_terminal_is_still_repeated(towline, client, monkeypatch):
    monkeypatch.setenv("TERM", "xterm")
    with monkeypatch.context() as older:
        older.setattr(upload, "lasting_settings", lambda data: data)
        first = client.submit(job_of(towline, key="k"))
    assert client.submit(job_of(towline, key="k")) == first


def test_fields_that_are_set_later_are_read_like_the_others(towline, client):
    job = job_of(towline)
    job.key, job.needs = 20270107, "12"
    with pytest.raises(Refusal, match="job 12"):
        client.submit(job)
    job.needs = "1"
    assert client.submit(job) == client.submit(job_of(towline, key="20270107", needs=[1]))
    job.success_file = "log"
    with pytest.raises(ValueError, match="`success_file` needs `success_text`"):
        client.submit(job)


def test_a_client_serves_a_forked_process_and_its_parent(client):
    def ask():
        with client:
            assert client.status("1").state == "completed"

    (child := multiprocessing.get_context("fork").Process(target=ask, daemon=True)).start()
    child.join(120)
    child.kill()
    assert child.exitcode == 0 and client.status("1").state == "completed"


def test_the_ids_are_shown_though_submit_is_interrupted_as_it_hangs_up(towline, client, monkeypatch):
    def interrupted(self, *_):
        self.close()
        raise KeyboardInterrupt

    monkeypatch.setattr(Client, "__exit__", interrupted)
    monkeypatch.setenv("TOWLINE_HOME", str(towline.home))
    done = CliRunner().invoke(launch.submit, ["-n", "1", "--input", str(towline.cwd), "--stdin", __file__, "true"])
    monkeypatch.undo()
    assert (done.exit_code, done.stdout) == (1, "2\n")


def test_what_a_later_leg_has_read_is_compared_too(towline, client, tmp_path):
    (forcing := tmp_path / "forcing").write_text("old")
    for name, text in {"setup": "sbatch model", "model": f"cat {forcing}"}.items():
        (towline.cwd / name).write_text(f"#!/bin/sh\n#SBATCH -n 1\n{text}\n")
    first = client.submit(job := Job(command="setup", input=str(towline.cwd), key="k"))
    assert [client.wait([id])[0].state for id in ("2", "3")] == ["completed"] * 2
    assert client.submit(job) == first
    forcing.write_text("new")
    with pytest.raises(Refusal, match=r"has looked at .*forcing"):
        client.submit(job)
