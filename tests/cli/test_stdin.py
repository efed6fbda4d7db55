"""A job gets the standard input that `mpiexec` would have given it, or is refused, or fails when it reads."""

import json
import subprocess

import pytest

from tests.cli.test_needs import status, user  # noqa: F401
from tests.support.lab import wait_until


@pytest.fixture
def script(user):  # noqa: F811
    """Runs shell code in which `$T` is the command, and returns what it printed."""

    def run(code, shell="bash", exits_with=0):
        env = user.env | {"T": str(user.program)}
        done = subprocess.run([shell, "-ec", f"{code}\ntrue"], cwd=user.cwd, env=env, capture_output=True, input=b"")
        assert done.returncode == exits_with, done.stderr
        return (done.stderr if exits_with else done.stdout).decode()

    return run


def ends(user, ids):  # noqa: F811
    """Each job's output, or the reason for which it failed."""
    subprocess.run([user.program, "wait", *ids.split()], env=user.env, capture_output=True)
    jobs = [status(user, job) for job in ids.split()]
    return [user("logs", job["id"]).stdout if job["state"] == "completed" else job["reason"] for job in jobs]


def test_a_pipe_that_has_not_ended_fails_only_the_job_that_reads_it(user, script):  # noqa: F811
    feed = "{ printf 'true\\ncat\\n'; until [ -e ../over ]; do sleep 0.1; done; }"
    loop = "while read x; do $T submit -n 1 -- $x; [ $x = true ] || touch ../over; done"
    unread, read = ends(user, script(f"{feed} | {loop}"))
    assert unread == "" and "the pipe had not ended" in read and "--stdin -" in read


@pytest.mark.parametrize(
    ("last", "expected"), [("true", "started\n"), ("read line || true", "read its standard input")]
)
def test_it_does_so_after_a_move_too(user, tmp_path, last, expected):  # noqa: F811
    code = f"echo started; until ls {tmp_path}/go > /dev/null 2>&1; do sleep 0.1; done; {last}"
    command = [user.program, "submit", "--json", "-n", "1", "--", "sh", "-c", code]
    with subprocess.Popen(command, cwd=user.cwd, env=user.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as silent:
        [job] = json.loads(silent.stdout.read())["jobs"]
    wait_until(lambda: status(user, job)["state"] == "running")
    user("hold", job)
    user("release", job)
    wait_until(lambda: status(user, job)["state"] == "running")
    (tmp_path / "go").touch()
    assert expected in ends(user, job)[0]
    assert status(user, job)["incarnations"][-1]["resumed_from"]


@pytest.mark.parametrize("loop", ["cat ../list | while read x; do {}; done", "while read x; do {}; done < ../list"])
def test_a_loop_whose_list_has_grown_repeats_its_keys(user, script, tmp_path, loop):  # noqa: F811
    loop = loop.format(f"$T submit --key {tmp_path.name}$x -n 1 -- echo $x")
    first = script(f"printf 'a\\nb\\n' > ../list; {loop}")
    again = script(f"printf 'a\\nb\\nc\\n' > ../list; {loop}")
    assert again.startswith(first) and ends(user, again) == ["a\n", "b\n", "c\n"]


def test_under_a_key_a_shared_input_counts_only_if_the_user_says_that_it_is_the_jobs(user, script):  # noqa: F811
    send = "send() {{ $T submit --key {} -n 1 -- cat; true; }}; echo {} | send"
    assert "--stdin -" in ends(user, script(send.format("unsaid", "deck")))[0]
    said = script(send.format("said --stdin -", "deck"))
    assert ends(user, said) == ["deck\n"] and script(send.format("said --stdin -", "deck")) == said
    assert "key" in script(send.format("said --stdin -", "other"), exits_with=1)


@pytest.mark.parametrize("command", ["run", "submit"])
def test_a_job_files_input_does_not_beat_another(user, script, command):  # noqa: F811
    (user.cwd / "job.toml").write_text('ranks = 1\ncommand = "cat"\nstdin = "a"\n')
    script("echo a > a; echo b > b")
    for line in (f"$T {command} job.toml < b", f"echo b | $T {command} job.toml"):
        assert "Choose with --stdin FILE" in script(line, exits_with=1)
    printed = script(f"$T {command} job.toml < a; $T {command} --stdin b job.toml < b; $T {command} job.toml")
    assert (printed if command == "run" else "".join(ends(user, printed))) == "a\nb\na\n"


def test_a_piped_template_is_refused(script):
    run = "$T run -n 1 --array 7 --template in"
    assert "only a file can be filled" in script(f"echo 'n={{member}}' > in; cat in | {run} cat", exits_with=1)
    assert script(f"{run} cat < in; echo other | {run} cat - in").split() == ["n=7", "other", "n=7"]


@pytest.mark.parametrize(
    ("step", "expected"),
    [
        ("srun echo ran; mpiexec -n 1 echo too", "ran\nran\ntoo\n"),
        ("echo deck | mpiexec -n 1 cat", "deck\n"),
        ("mpiexec sh -c '[ $PMI_RANK = 0 ] || cat; echo ran'", "ran\nran\n"),
        ("mpiexec -n 1 cat", "read its standard input"),
        ("srun sh -c '[ $SLURM_PROCID = 0 ] || cat'", "read its standard input"),
    ],
)
def test_a_batch_script_from_ssh_fails_only_if_a_rank_reads(user, step, expected):  # noqa: F811
    user.script("job.sh", step)
    command = [user.program, "submit", "-n", "2", "--batch", "job.sh"]
    with subprocess.Popen(command, cwd=user.cwd, env=user.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as silent:
        job = silent.stdout.read().decode()
    [end] = ends(user, job)
    assert end == expected if expected.endswith("\n") else expected in end


def test_a_put_is_refused_if_the_job_reads_something_that_was_made_from_the_file(user, script):  # noqa: F811
    script("""mkdir in; echo 'seed={member}' >in/nml; echo old >deck; printf '#!/bin/sh\\n' >go.sh; chmod +x go.sh
        printf '#!/bin/sh\\nuntil [ -e go ]; do sleep 0.1; done; cat in/nml -; echo {member}' >go.in""")
    job = script("$T submit -n 1 --array 7 --template in/nml --template go.in:go.sh -- ./go.sh <deck").strip()
    for name in ("in/nml", "in", "go.in"):
        assert "is a template" in script(f"$T put {job} {name}", exits_with=1)
    assert "standard input" in script(f"$T put $($T submit -n 1 --needs {job} -- cat <deck) deck", exits_with=1)
    script(f"echo seed=8 >in/nml; touch go; $T put {job} in go; $T wait {job}")
    assert user("logs", job).stdout == "seed=8\nold\n7\n"
