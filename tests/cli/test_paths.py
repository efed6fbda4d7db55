"""A job sees the submitter's paths as the submitter does, and its results overwrite nothing of the user's."""

import asyncio
import os
import signal
import stat
import subprocess
from pathlib import Path

import pytest

from tests.support.command import TOWLINE, Command
from tests.support.lab import wait_until
from towline.client import Client, Refusal, download
from towline.client.session import Session
from towline.store.api import StoreError


@pytest.fixture
def user(shared_home, tmp_path):
    (tmp_path / "run").mkdir()
    return Command(shared_home, tmp_path / "run")


def prepare(user, script):
    subprocess.run(["bash", "-ec", script], cwd=user.cwd, check=True)


def run(user, script, *options, **keywords):
    return user("run", "-n", 1, *options, "--", "bash", "-ec", script, **keywords)


def submit(user, script, *options):
    ids = user("submit", "-n", 1, *options, "--", "bash", "-ec", script).stdout.split()
    user("wait", *ids)
    return ids


def files_in(top):
    """Their contents, or for a link its text."""
    paths = [path for path in top.rglob("*") if path.is_symlink() or path.is_file()]
    return {str(p.relative_to(top)): f"-> {os.readlink(p)}" if p.is_symlink() else p.read_text().strip() for p in paths}


class Paused:
    """A run whose job has started, and goes on with its script when the block ends."""

    def __init__(self, user, script, *options, status=0):
        self._user, self._status = user, status
        self._command = [TOWLINE, "run", "-n", "1", *options, "--", "bash", "-c"]
        self._command.append(f"trap 'go=1' USR1; echo started; until [ $go ]; do sleep 0.1; done; {script}")

    def __enter__(self):
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        self._run = subprocess.Popen(self._command, cwd=self._user.cwd, env=self._user.env, text=True, **pipes)
        assert self._run.stdout.readline() == "started\n"
        return self

    def __exit__(self, *_):
        subprocess.run(["kill", "-USR1", str(self._run.pid)], check=True)
        self.stdout, self.stderr = self._run.communicate()
        assert self._run.returncode == self._status, self.stderr


@pytest.mark.parametrize(
    "script", ["echo new >t; mv t restart", "sed -i s/old/new/ restart", "rm restart; echo new >restart"]
)
def test_replacing_a_link_spares_its_target(user, tmp_path, script):
    prepare(user, "mkdir ../archive; echo old > ../archive/spinup; ln -s ../archive/spinup restart")
    run(user, script)
    assert files_in(tmp_path / "archive") == {"spinup": "old"}
    assert files_in(user.cwd) == {"restart": "new"}


def test_removing_a_link_spares_the_directory(user, tmp_path):
    prepare(user, "mkdir ../shared; echo grid > ../shared/grid; ln -s ../shared INPUT")
    run(user, "rm -rf INPUT; mkdir INPUT; echo own > INPUT/grid")
    assert files_in(tmp_path / "shared") == {"grid": "grid"}
    assert files_in(user.cwd) == {"INPUT/grid": "own"}


def test_a_link_can_be_pointed_elsewhere(user, tmp_path):
    prepare(
        user,
        "for y in 1990 1991; do mkdir ../$y; echo $y > ../$y/wind; done; ln -s ../1990 forcing; ln -s ../1991 y1991",
    )
    script = "ln -sfn y1991 forcing; cat forcing/wind"
    [job] = submit(user, script)
    assert user("logs", job).stdout == run(user, script).stdout == "1991\n"
    assert files_in(user.cwd) == {"forcing": "-> y1991", "y1991": "-> ../1991"}
    user("fetch", job, tmp_path / "far/away")
    assert files_in(tmp_path / "far/away") == {"forcing": "-> y1991", "y1991": f"-> {tmp_path}/1991"}


def test_two_links_to_one_target_are_one_file(user, tmp_path):
    prepare(user, f"echo old > ../target; ln -s ../target a; ln -s {tmp_path}/target b")
    script = "echo new > a; cat b ../target"
    [job] = submit(user, script)
    user("fetch", job, tmp_path / "out")
    assert (tmp_path / "target").read_text() == "old\n"
    assert sorted(files_in(tmp_path / "out").values()) in (["-> a", "new"], ["-> b", "new"])
    assert run(user, script).stdout == "new\nnew\n"
    assert (tmp_path / "target").read_text() == "new\n" and (user.cwd / "a").is_symlink()


def test_a_fetch_has_what_the_job_read_though_the_target_has_changed(user, tmp_path):
    prepare(user, "mkdir ../shared; echo 1 > ../shared/kept; echo 1 > ../shared/edited; ln -s ../shared INPUT")
    [job] = submit(user, "true")
    prepare(user, "echo 22 > ../shared/edited")
    user("fetch", job, tmp_path / "out")
    assert files_in(tmp_path / "out") == {"INPUT/edited": "1", "INPUT/kept": f"-> {tmp_path}/shared/kept"}


def test_what_was_written_through_a_link_that_is_gone_is_in_the_output(user, tmp_path):
    prepare(user, "echo old > ../target; ln -s ../target a")
    user("fetch", *submit(user, "echo new > a; rm a"), tmp_path / "out")
    assert files_in(tmp_path / "out") == {f"outside{tmp_path}/target": "new"}


def test_a_target_that_members_share_is_never_written(user, tmp_path):
    prepare(
        user,
        "echo 0 > shared; for m in 1 2; do mkdir $m; echo 0 > own$m; ln -s ../shared $m/s; ln -s ../own$m $m/o; done",
    )
    run(user, "echo {member} | tee s o", "--array", "1-2", "--input", "{member}")
    expected = {
        "shared": "0",
        "own1": "1",
        "own2": "2",
        "1/s": "1",
        "2/s": "2",
        "1/o": "-> ../own1",
        "2/o": "-> ../own2",
    }
    assert files_in(user.cwd) == expected


def test_a_target_that_has_changed_since_is_not_written(user, tmp_path):
    prepare(user, "echo old > ../target; ln -s ../target a")
    with Paused(user, "echo job > a"):
        prepare(user, "echo mine > ../target")
    assert (tmp_path / "target").read_text() == "mine\n"
    assert files_in(user.cwd) == {"a": "job"}


def test_a_link_that_the_job_made_writes_no_target(user, tmp_path):
    prepare(user, "echo precious > ../other")
    assert f"{tmp_path}/other" in run(user, "ln -s ../other a; echo job > a", status=1).stderr
    assert (tmp_path / "other").read_text() == "precious\n"


def test_the_directory_has_its_own_path_under_both_names(user, tmp_path):
    (tmp_path / "logical").symlink_to("run")
    prepare(user, "echo 600 > data; printf '#!/bin/sh\\necho $0\\n' > me; chmod +x me")
    real, logical = user.cwd, tmp_path / "logical"
    script = f"sed -i s/600/300/ data; cat {real}/data {logical}/data; echo 1 > $PWD/new"
    script += "; pwd; pwd -P; $PWD/me; cd ..; ls run"
    stdout = run(user, script, PWD=str(logical)).stdout
    assert stdout.split() == ["300", "300", str(logical), str(real), f"{logical}/me", "data", "me", "new"]


def test_the_old_path_of_the_directory_still_works(user):
    prepare(user, "echo 1 > ../target; ln -s ../target a")
    assert run(user, "cd /; cat /dev/fd/800/work/a; echo 2 > /dev/fd/800/scratch/b; cat $TMPDIR/b").stdout == "1\n2\n"


def test_a_mapped_path_never_reaches_the_real_directory(user):
    prepare(user, "echo sent > data; echo sent > gone")
    looks = (
        "cat $PWD/data; test -e $PWD/gone; echo $?; test -r $PWD/late; echo $?; cd $PWD/dir; echo $?; stat -f $PWD/dir"
    )
    with Paused(user, f"rm gone; {{ {looks}; }} 2> /dev/null; echo $?", status=1) as paused:
        prepare(user, "echo edited > data; touch late; mkdir dir")
    assert paused.stdout.split() == ["sent", "1", "1", "1", "1"]
    assert f"looked for {user.cwd}/late and did not find it" in paused.stderr


def test_gnu_awk_reads_by_full_paths(user):
    script = "echo 1 > a; echo 2 > $TMPDIR/b; cd $TMPDIR; gawk '{ print }' $OLDPWD/a $TMPDIR/b $(pwd -P)/b"
    assert run(user, script).stdout == "1\n2\n2\n"


def test_each_member_knows_its_folders_name(user):
    prepare(user, "mkdir member_17 member_18")
    run(user, "basename $PWD > seed; realpath seed > index", "--array", "17-18", "--input", "member_{member}")
    for name in ("member_17", "member_18"):
        assert files_in(user.cwd / name) == {"seed": name, "index": f"{user.cwd}/{name}/seed"}


def test_members_with_folders_of_their_own_are_stored_together_and_removed_apart(user, tmp_path):
    prepare(user, "for m in $(seq 12); do mkdir $m; echo $m > $m/seed; done")
    ids = submit(user, "cat seed", "--array", "1-12", "--input", "{member}")
    user("remove", *ids[:-1])
    user("wait", *user("rerun", ids[-1]).stdout.split())
    assert user("logs", "last").stdout == "12\n"


def test_a_socket_is_bound_in_the_jobs_copy(user):
    code = "import os, socket as s; p = os.getcwd() + '/s'; a = s.socket(s.AF_UNIX); a.bind(p); a.listen()"
    assert run(user, f'/usr/bin/python3 -c "{code}; s.socket(s.AF_UNIX).connect(p)"; ls').stdout == "s\n"
    assert os.listdir(user.cwd) == []


def test_a_named_pipe_among_the_inputs_is_refused(user):
    os.mkfifo(user.cwd / "fort.20")
    assert "fort.20 is a named pipe" in run(user, "true", status=1).stderr
    assert "fort.20 is a named pipe" in user("submit", "--dry-run", "-n", 1, "true", status=1).stderr


def test_an_input_that_is_1100_folders_deep(user, tmp_path):
    deep = "d/" * 1100
    prepare(user, f"mkdir -p {deep}; echo in > {deep}f")
    try:
        assert run(user, f"cat {deep}f $PWD/{deep}f; echo out > {deep}g", "--software", "mine").stdout == "in\nin\n"
        user("fetch", "last", tmp_path / "out")
        assert Path(user.cwd, deep, "g").read_text() == Path(tmp_path, "out", deep, "g").read_text() == "out\n"
        wait_until(lambda: not subprocess.check_output(["find", user.home, "-name", "d"]), what="the node to clean up")
    finally:
        subprocess.run(["rm", "-rf", user.cwd, tmp_path / "out"], check=True)


def test_an_edit_to_a_file_that_the_job_left_alone_survives(user):
    prepare(user, "echo 1 > notes; echo 1 > lost")
    [job] = submit(user, "echo a > result")
    prepare(user, "echo edited > notes; rm lost")
    user("fetch", job, ".")
    assert files_in(user.cwd) == {"notes": "edited", "lost": "1", "result": "a"}
    with Paused(user, "echo b > result", "--output", "."):
        prepare(user, "echo again > notes")
    assert files_in(user.cwd) == {"notes": "again", "lost": "1", "result": "b"}


def test_a_fetch_sets_the_users_files_and_another_jobs_results_aside(user, tmp_path):
    out = tmp_path / "out"
    user("fetch", *submit(user, "echo 1 | tee a b"), out)
    prepare(user, "echo edited > ../out/b; echo mine > ../out/c; echo 2 > ../out/d")
    assert f"{out}/b.yours" in user("fetch", *submit(user, "echo 2 | tee a b c d"), out).stderr
    assert files_in(out) == dict.fromkeys("abcd", "2") | {"a.yours": "1", "b.yours": "edited", "c.yours": "mine"}


def test_a_repeated_fetch_writes_only_what_is_missing(user, tmp_path):
    [job], out = submit(user, "mkdir h empty; echo 1 > h/a.nc; echo 2 > log"), tmp_path / "out"
    assert "wrote 1 files" in user("fetch", job, out, "--include", "*.nc").stderr
    assert "wrote 1 files" in user("fetch", job, out).stderr
    assert "wrote 0 files, with 0.0 MB from the stores; 2 were there" in user("fetch", job, out).stderr
    prepare(user, "rm ../out/log; rmdir ../out/empty")
    assert "wrote 1 files" in user("fetch", job, out).stderr
    assert files_in(out) == {"h/a.nc": "1", "log": "2"} and (out / "empty").is_dir()


def test_what_the_user_changed_is_not_removed(user):
    prepare(user, "mkdir d; echo 1 | tee d/a d/b moved")
    with Paused(user, "rm -r d; mv moved there"):
        prepare(user, "echo edited | tee d/a moved")
    assert files_in(user.cwd) == {"d/a": "edited", "moved": "edited", "there": "1"}


def test_earlier_results_are_kept_and_do_not_nest(user):
    def results_of(runs):
        names = ["out", "out.yours", "out.yours1", "out.yours2"][:runs]
        return [f"results/{member}/{name}" for member in "123" for name in names]

    for runs in (1, 2, 3):
        run(user, f"echo {runs} > out", "--array", "1-3", "--output", "results")
        assert sorted(files_in(user.cwd)) == results_of(runs)
    for member, job in enumerate(submit(user, "echo 4 > out", "--array", "1-3"), 1):
        user("fetch", job, f"results/{member}")
    assert sorted(files_in(user.cwd)) == results_of(4)


def test_a_members_folder_does_not_depend_on_the_jobs_that_are_fetched_with_it(user, tmp_path):
    out, table = tmp_path / "out", tmp_path / "table.csv"
    table.write_text("member,dt\n1,10\n2,20\n")
    ids = submit(user, "echo {dt} > dt", "--parameters", table)
    user("fetch", *ids, out)
    table.write_text("member,dt\n1,10\n2,25\n")
    [again], [plain] = submit(user, "echo {dt} > dt", "--parameters", table, "--array", 2), submit(user, "echo 0 > dt")
    assert f"job {again} is in {out}/job-{again}" in user("fetch", again, out).stderr
    assert files_in(out) == {"1/dt": "10", "2/dt": "20", f"job-{again}/dt": "25"}
    assert f"job {plain} is in {out}/job-{plain}" in user("fetch", *ids, again, plain, out).stderr
    assert files_in(out) == {"1/dt": "10", "2/dt": "20", f"job-{again}/dt": "25", f"job-{plain}/dt": "0"}
    user("wait", rerun := user("rerun", ids[1]).stdout.strip())
    assert f"job {rerun} is in {out}/2" in user("fetch", rerun, out).stderr
    run(user, "echo {dt} > dt", "--parameters", table, "--array", 2, "--output", tmp_path / "by/{dt}")
    assert files_in(tmp_path / "by") == {"25/2/dt": "25"}


def test_a_job_that_is_resumed_adds_only_its_new_lines(user):
    prepare(user, "echo head > log")
    script = "trap 'go=1' USR1; echo 1 >> log; until [ $go ]; do sleep 0.1; done; echo 2 >> log"
    [job] = user("submit", "-n", 1, "--", "bash", "-c", script).stdout.split()
    with Client(user.home) as client:
        wait_until(lambda: b"".join(client.cat(job, "log")) == b"head\n1\n", what="the first line")
        client.checkpoint([job])
        client.cancel([job])
        user("fetch", job, ".")
        [resumed] = client.rerun([job], from_checkpoint=True)
        wait_until(lambda: client.status(resumed).state == "running", what="the job to resume")
        client.signal([resumed], signal.SIGUSR1)
    user("wait", resumed)
    user("fetch", resumed, ".")
    assert files_in(user.cwd) == {"log": "head\n1\n2"}


def test_a_fetch_takes_the_newer_checkpoint_if_the_one_that_it_knew_is_gone(user, tmp_path, monkeypatch):
    script = "for ((i = 0; ; i++)); do echo $i > step; sleep 0.1; done"
    [job] = user("submit", "-n", 1, "--", "bash", "-c", script).stdout.split()
    with Client(user.home) as client:
        wait_until(lambda: client.status(job).state == "running", what="the job to start")
        stale, *_ = (client.checkpoint([job])[0] for _ in range(4))
        answers, ask = [stale], Session.job
        monkeypatch.setattr(Session, "job", lambda *given: asyncio.sleep(0, answers.pop()) if answers else ask(*given))
        assert client.fetch(job, tmp_path / "out").snapshot.root != stale.snapshot.root
        client.cancel([job])
    assert not answers and (tmp_path / "out/step").exists()


@pytest.mark.parametrize("code", ["lost", "unreachable"])
def test_an_output_can_be_fetched_though_the_inputs_cannot_be_read(user, tmp_path, monkeypatch, code):
    prepare(user, "echo 1 > ../grid; ln -s ../grid grid; echo 2 > namelist")
    [job], read_tree = submit(user, "echo 3 > result"), download.read_tree
    with Client(user.home) as client:
        inputs = client.status(job).inputs.root

        async def read(reader, root):
            if root == inputs:
                raise StoreError("they are gone", code)
            return await read_tree(reader, root)

        monkeypatch.setattr(download, "read_tree", read)
        client.fetch(job, tmp_path / "out")
        assert files_in(tmp_path / "out") == {"grid": "1", "namelist": "2", "result": "3"}
        if code == "unreachable":
            with pytest.raises(Refusal, match="Try again, or fetch it to another directory"):
                client.fetch(job, user.cwd)
        else:
            assert "inputs of job" in client.fetch_all({job: user.cwd}).notes[0]
            assert files_in(user.cwd) == {"grid": "-> ../grid", "namelist": "2", "result": "3"}


@pytest.mark.parametrize("fetches", [False, True])
def test_a_link_from_elsewhere_shows_what_was_written_before_the_name_went(user, tmp_path, fetches):
    prepare(user, "mkdir ../far; for f in log state plain; do echo old > ../far/$f; ln ../far/$f .; done; echo 1 > own")
    script = "echo row >> log; echo new | tee state own; rm log own plain; echo other > t; mv t state; sleep 1.5"
    if fetches:
        [job] = submit(user, script)
        prepare(user, "echo mine >> ../far/log")
        user("fetch", job, ".")
        user("fetch", job, ".")
    else:
        run(user, script)
    log = "old\nmine\nrow" if fetches else "old\nrow"
    assert files_in(tmp_path / "far") == {"log": log, "state": "new", "plain": "old"}
    assert files_in(user.cwd) == {"state": "other"} | ({"log": log, "own": "1", "plain": "old"} if fetches else {})


def test_the_set_group_id_bit_and_hard_links_to_a_symbolic_link_come_back(user):
    run(user, "echo > tool; chmod 6755 tool; ln -s tool a; ln -P a b; ln -s tool c")
    assert stat.S_IMODE((user.cwd / "tool").stat().st_mode) == 0o2755
    assert [(user.cwd / name).lstat().st_nlink for name in "abc"] == [2, 2, 1]
    run(user, "cp -p tool copy")
    assert stat.S_IMODE((user.cwd / "copy").stat().st_mode) == 0o755


def test_a_log_that_the_caller_holds_open_keeps_every_line(user):
    with (user.cwd / "job.log").open("a", buffering=1) as log:
        log.write("start\n")
        run(user, "echo model ran >> job.log")
        log.write("archived\n")
    assert files_in(user.cwd) == {"job.log": "start\nmodel ran\narchived"}


@pytest.mark.parametrize("setup", [": > table", "true", ": > ../table; ln -s ../table ."])
def test_runs_side_by_side_all_append_to_one_table(user, setup):
    prepare(user, setup)
    with Paused(user, "echo 1 >> table"), Paused(user, "echo 2 >> table; echo 3 >> table"):
        pass
    assert os.listdir(user.cwd) == ["table"]
    assert sorted((user.cwd / "table").read_text().split()) == ["1", "2", "3"]


def test_runs_side_by_side_that_write_one_file_lose_neither_version(user):
    with Paused(user, "echo 1 > result"), Paused(user, "echo 2 > result"):
        pass
    assert files_in(user.cwd) == {"result": "1", "result.yours": "2"}


def test_a_log_that_is_rotated_comes_back_under_its_new_name(user):
    prepare(user, "echo 1 > log")
    run(user, "echo 2 >> log; mv log a.old; echo 3 > log")
    assert files_in(user.cwd) == {"a.old": "1\n2", "log": "3"}


@pytest.mark.parametrize("software", ["mine", "site"])
def test_a_child_of_posix_spawn_has_stack_enough_to_start(user, software):
    code = 'int main(void) { return system("./script") || system("$PWD/script") || system("$PWD/static $PWD/x"); }'
    prepare(user, f"echo '{code}' | cc -w -x c - -o model; echo 'int main(void) {{}}' | cc -static -x c - -o static")
    user.script("script", "echo ran")
    assert run(user, "./model", "--software", software).stdout == "ran\nran\n"


def test_what_belongs_to_an_inode_is_kept(user):
    prepare(user, "mkdir output; chmod 2775 output .; echo 1 | tee edited renamed replaced")
    before = {name: (user.cwd / name).stat().st_ino for name in ("edited", "renamed", "replaced")}
    with (user.cwd / "replaced").open() as held:
        run(user, "umask 002; mkdir output/day1 new; echo 2 > edited; mv renamed there; echo 2 > t; mv t replaced")
        assert held.read() == "1\n"
    assert [(user.cwd / name).stat().st_ino for name in ("edited", "there")] == [before["edited"], before["renamed"]]
    assert {stat.S_IMODE((user.cwd / name).stat().st_mode) for name in ("output", "output/day1", "new")} == {0o2775}


def test_the_success_file_may_lie_behind_a_link(user, tmp_path):
    prepare(user, "mkdir ../scratch; echo NORMAL END > ../scratch/log; ln -s ../scratch out")
    options = ["--success-text", "NORMAL END", "--success-file", "out/log"]
    assert "NORMAL END" in run(user, "echo END >> out/log", *options, status=1).stderr
    run(user, "echo NORMAL END >> out/log", *options)


def test_an_old_log_from_an_archive_shows_no_success(user):
    prepare(user, "echo NORMAL END > log; touch -d '2 days ago' log; tar czf old.tgz log; rm log")
    options = ["--success-text", "NORMAL END", "--success-file", "log"]
    assert "had read old.tgz" in run(user, "tar xzf old.tgz", *options, status=1).stderr
    assert "only by the `before` step" in run(user, "true", "--before", "tar xzf old.tgz", *options, status=1).stderr
    run(user, "echo NORMAL END > log", *options)
    run(user, "echo NORMAL END > $TMPDIR/new; mv $TMPDIR/new log", *options)
    run(user, "rm log; echo NORMAL END > log; touch -d '2 days ago' log", *options)


def test_jobs_that_did_not_see_each_other_keep_each_others_results_but_a_rerun_replaces_its_own(user):
    script = "[ -f table ] || echo head > table; echo {} >> table"
    [first], [second] = submit(user, script.format("a")), submit(user, script.format("$SRANDOM"))
    user("fetch", first, ".")
    assert "Your version is now" in user("fetch", second, ".").stderr
    for _ in range(2):
        before, [second] = files_in(user.cwd), user("rerun", second).stdout.split()
        user("wait", second)
        user("fetch", second, ".")
        after = files_in(user.cwd)
        assert after == {"table": after["table"], "table.yours": "head\na"} != before


def test_a_lone_member_takes_no_folder_from_another_array_or_from_its_own_newer_job(user, tmp_path):
    out, arrays = tmp_path / "out", [("warm", "old"), ("warm", "new"), ("cold", "other")]
    old, new, other = (submit(user, f"echo {text} > f", "--array", "1-2", "--name", name) for name, text in arrays)
    user("fetch", *new, out)
    for job in (old[1], other[1]):
        assert f"job {job} is in {out}/job-{job}" in user("fetch", job, out).stderr
    assert files_in(out) == {"1/f": "new", "2/f": "new", f"job-{old[1]}/f": "old", f"job-{other[1]}/f": "other"}
