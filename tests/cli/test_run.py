import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.support.command import TOWLINE
from tests.support.lab import wait_until
from towline.cli import launch


def test_run_changes_the_directory_as_mpiexec_would(towline, tmp_path):
    (tmp_path / "scratch").mkdir()
    (tmp_path / "scratch/kept").write_text("kept")
    (towline.cwd / "results").symlink_to(tmp_path / "scratch")
    (towline.cwd / "old").write_text("old\n")
    (towline.cwd / "log").write_text("first\n")
    towline.script("job.sh", 'mv old new; echo second >> log; echo "$TIDE" > results/tide; cat; echo warning >&2')
    done = towline("run", "-n", 1, "./job.sh", input="typed\n", TIDE="high")
    assert done.stdout == "typed\n"
    assert "warning\n" in done.stderr
    assert sorted(os.listdir(towline.cwd)) == ["job.sh", "log", "new", "results"]
    assert (towline.cwd / "log").read_text() == "first\nsecond\n"
    assert (towline.cwd / "results").is_symlink()
    assert {path.name: path.read_text() for path in (tmp_path / "scratch").iterdir()} == {
        "kept": "kept",
        "tide": "high\n",
    }
    assert not towline.home.exists()


def test_an_array_is_fetched_into_a_folder_for_each_member(towline, tmp_path):
    towline.script("job.sh", 'echo "$1 $TOWLINE_MEMBER" > out')
    towline("run", "-n", 1, "--array", "2-3", "--output", tmp_path / "out", "--", "./job.sh", "m{member}")
    assert [(tmp_path / "out" / member / "out").read_text() for member in "23"] == ["m2 2\n", "m3 3\n"]
    assert os.listdir(towline.cwd) == ["job.sh"]


def test_a_failed_run_exits_1_and_still_brings_its_files(towline):
    towline.script("job.sh", "echo partial > out; echo it blew up >&2; exit 7")
    stderr = towline("run", "-n", 1, "./job.sh", status=1).stderr
    assert "failed" in stderr and "7" in stderr and "it blew up" in stderr
    assert (towline.cwd / "out").read_text() == "partial\n"


@pytest.mark.parametrize("signum", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_however_run_ends_it_leaves_its_work_and_nothing_else(towline, tmp_path, signum):
    towline.script("job.sh", "echo precious > result; echo started; exec sleep 600")
    (tmp_path / "tmp").mkdir()
    with subprocess.Popen(
        [TOWLINE, "run", "-n", "2", "./job.sh"],
        cwd=towline.cwd,
        env={**towline.env, "TMPDIR": str(tmp_path / "tmp")},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as run:
        assert [run.stdout.readline() for _ in range(2)] == [b"started\n"] * 2  # or one may just be emptying the file
        family = psutil.Process(run.pid).children(recursive=True)
        run.send_signal(signum)
        said = run.communicate()[1].decode()
    assert run.returncode != 0

    def alive(process):
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    wait_until(lambda: not any(map(alive, family)), what="its processes to end")
    if signum == signal.SIGKILL:
        from_kept_home(towline, said, "fetch", 1, towline.cwd)
    else:
        assert list(Path(tmp_path / "tmp").iterdir()) == []
    assert (towline.cwd / "result").read_text() == "precious\n"


def from_kept_home(towline, said, *words):
    """Runs the command that `run` has advised."""
    home = re.search(rf"TOWLINE_HOME=(\S+) towline {words[0]} 1", said)[1]
    try:
        return towline(*words, TOWLINE_HOME=home).stdout
    finally:
        towline("down", TOWLINE_HOME=home)


@pytest.mark.parametrize("reader", ["a full disk", "a closed pipe"])
def test_output_that_cannot_be_written_fails_the_run_and_is_kept(towline, tmp_path, reader):
    gone, pipe = os.pipe()
    os.close(gone)
    with open("/dev/full" if reader == "a full disk" else pipe, "w") as stdout:
        done = subprocess.run(
            [TOWLINE, "run", "-n", "1", "--", "sh", "-c", "touch out; printf 'result 42'"],
            cwd=towline.cwd,
            env={**towline.env, "TMPDIR": str(tmp_path)},
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=subprocess.PIPE,
            text=True,
        )
    assert done.returncode == 1 and (towline.cwd / "out").exists()
    assert from_kept_home(towline, done.stderr, "logs", 1) == "result 42"


def test_run_needs_no_coordinator_once_the_files_are_back(towline, monkeypatch):
    def write_back_and_lose_the_coordinator(returns, *args, **options):
        bring_back(returns, *args, **options)
        returns._client.close()

    bring_back = launch.Returns.bring_back
    monkeypatch.setattr(launch.Returns, "bring_back", write_back_and_lose_the_coordinator)
    monkeypatch.setattr(launch, "interrupt_on_signals", lambda: None)
    monkeypatch.chdir(towline.cwd)
    for name in ("TOWLINE_HOME", "XDG_STATE_HOME"):
        monkeypatch.setenv(name, towline.env[name])
    (towline.cwd / "in").touch()
    with pytest.raises(SystemExit) as ended:
        launch.run(["-n", "1", "--stdin", "in", "--", "touch", "out"])
    assert ended.value.code == 0 and (towline.cwd / "out").exists()


@pytest.mark.parametrize(
    ("words", "status", "message"),
    [
        ("run -- true", 2, "number of ranks"),
        ("run -n 0 -- true", 2, "not in the range"),
        ("submit -n 1 --time 30 -- true", 2, "--time: '30' is not a duration"),
        ("run -n 1 --array 1-2 -- true", 2, "--output"),
        ("run -n 1 --input nowhere -- true", 1, "nowhere does not exist"),
        ("run -n 1 -- ./absent", 1, "was not found"),
        ("submit absent.toml", 1, "cannot read absent.toml"),
        ("status", 1, "no deployment"),
        ("stauts", 2, "Did you mean 'status'"),
    ],
)
def test_mistakes_get_a_message_and_the_right_status(towline, words, status, message):
    done = towline(*words.split(), status=status)
    assert message in done.stderr
    assert done.stdout == ""


def test_a_slow_producer_is_waited_for(towline):
    pipeline = f"(sleep 3; echo 42) | {TOWLINE} run -n 1 -- cat"
    assert subprocess.check_output(pipeline, shell=True, cwd=towline.cwd, env=towline.env) == b"42\n"


def run_with_a_gate(towline, gate, last_line):
    """The command for a script that prints `started`, and then waits for that file."""
    gate.parent.mkdir()
    towline.script("job.sh", f"echo started; until [ -e {gate} ]; do sleep 0.05; done; {last_line}")
    return [TOWLINE, "run", "-n", "1", "--env", f"TOWLINE_WRITABLE={gate.parent}", "./job.sh"]


@pytest.mark.parametrize(("late", "status"), [(b"", 0), (b"42\n", 1)])
def test_an_inherited_pipe_is_not_waited_for_but_may_not_speak_late(towline, tmp_path, late, status):
    command = run_with_a_gate(towline, gate := tmp_path / "gates/go", "touch out")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=towline.cwd, env=towline.env, bufsize=0, **pipes) as run:
        assert run.stdout.readline() == b"started\n"
        run.stdin.write(late)
        gate.touch()
        assert run.wait() == status
    assert (towline.cwd / "out").exists()


def test_a_variable_that_an_imported_module_reads_is_passed(towline):
    (towline.cwd / "settings.py").write_text("import os\nvalue = os.environ.get('MY_VISCOSITY', 'default')\n")
    (towline.cwd / "main.py").write_text("import settings\nprint(settings.value)\n")
    assert towline("run", "-n", 1, sys.executable, "main.py", MY_VISCOSITY="5").stdout == "5\n"


def test_results_that_cannot_be_written_are_kept(towline, tmp_path):
    (tmp_path / "out/result/in-the-way").mkdir(parents=True)
    words = "run", "-n", 1, "--output", tmp_path / "out", "--", "sh", "-c", "echo precious > result"
    from_kept_home(towline, towline(*words, status=1, TMPDIR=str(tmp_path)).stderr, "fetch", 1, tmp_path / "again")
    assert (tmp_path / "again/result").read_text() == "precious\n"


def test_a_file_that_is_edited_during_the_run_is_not_overwritten(towline, tmp_path):
    (towline.cwd / "notes").write_text("first\n")
    command = run_with_a_gate(towline, gate := tmp_path / "gates/go", "echo job > notes")
    with subprocess.Popen(
        command, cwd=towline.cwd, env=towline.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
    ) as run:
        assert run.stdout.readline() == b"started\n"
        (towline.cwd / "notes").write_text("edited by hand\n")
        gate.touch()
    assert run.returncode == 0
    assert (towline.cwd / "notes").read_text() == "job\n"
    assert (towline.cwd / "notes.yours").read_text() == "edited by hand\n"


@pytest.mark.parametrize("maker", ["--array 7 --template in", "--before 'echo 7 > in'"])
def test_a_redirected_input_is_read_as_the_job_has_made_it(towline, maker):
    (towline.cwd / "in").write_text("{member}\n")
    line = f"{towline.program} run -n 1 {maker} -- cat < in"
    assert subprocess.check_output(line, shell=True, cwd=towline.cwd, env=towline.env, timeout=200).endswith(b"7\n")


@pytest.mark.parametrize(
    ("options", "expected"),
    [("--input-from '1:*'", "mine"), ("--input-from 1:in", "theirs"), ("--before 'sed -i s/mine/new/ in'", "new")],
)
def test_a_redirected_input_is_replaced_only_by_what_is_meant_for_it(towline, tmp_path, options, expected):
    towline("submit", "-n", 1, "--", "sh", "-c", "echo theirs > in")
    (towline.cwd / "deck").write_text("mine\n")
    (towline.cwd / "in").symlink_to("deck")
    line = f"{towline.program} run -n 1 --output {tmp_path}/out {options} -- cat < in"
    shown = subprocess.check_output(line, shell=True, cwd=towline.cwd, env=towline.env, timeout=200, text=True)
    assert shown == f"{expected}\n"


@pytest.mark.parametrize("linked", ["build", "build/model"])
def test_a_program_starts_by_its_own_path_though_a_link_leads_to_it(towline, linked):
    (model := towline.cwd.parent / "build/model").parent.mkdir()
    model.write_bytes(Path("/bin/echo").read_bytes())
    model.chmod(0o755)
    (towline.cwd / "link").symlink_to(f"../{linked}")
    assert towline("run", "-n", 1, "--", "../build/model", "ok").stdout == "ok\n"
