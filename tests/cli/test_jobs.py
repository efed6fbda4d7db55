import json
import subprocess
import sys

import psutil
import pytest

from tests.support.command import Command
from tests.support.lab import wait_until
from towline.host.home import Home
from towline.host.supervisor import running_pid


def submit(towline, *words):
    return json.loads(towline("submit", "--json", *words).stdout)["jobs"]


def states(towline):
    return {job["id"]: job["state"] for job in json.loads(towline("status", "--json").stdout)}


def test_an_array_from_submission_to_removal(towline, tmp_path):
    towline.script("job.sh", 'echo "wind $1"; echo "$1" > wind; [ "$TOWLINE_MEMBER" != 2 ]')
    (towline.cwd / "winds.csv").write_text("wind\n5\n10\n[bold]15\n")
    (towline.cwd / "gyre.toml").write_text('command = "./job.sh {wind:text}"\nranks = 1\nparameters = "winds.csv"\n')
    assert "./job.sh 10" in towline("submit", "--dry-run", "gyre.toml").stdout
    assert submit(towline, "--key", "k", "gyre.toml") == submit(towline, "gyre.toml", "--key", "k") == ["1", "2", "3"]
    assert "job 2 failed" in towline("wait", "1-3", status=1).stderr
    towline("wait", "1", "last", "--timeout", "0s")
    assert towline("logs", "3").stdout == towline("logs", "-f", "last").stdout == "wind [bold]15\n"
    towline("fetch", "1,3", tmp_path / "out")
    assert (tmp_path / "out/3/wind").read_text() == "[bold]15\n"
    assert "output is durable" in towline("history", "1").stdout
    assert "gyre" in towline("status", "--watch").stdout
    assert "local" in towline("sites").stdout and "local" in towline("pilots", "--all").stdout
    assert json.loads(towline("rerun", "--failed", "1-3", "--json").stdout) == {"jobs": ["4"]}
    towline("wait", "4", status=1)
    assert towline("logs", "4").stdout == "wind 10\n"
    towline("remove", "1-2")
    towline("remove", "--older-than", "1h")
    towline("down")
    assert states(towline) == {"3": "completed", "4": "failed"}
    assert "1" in towline("logs", "1", status=1).stderr


def test_waiting_draining_and_cancelling(towline):
    towline("init")
    towline("up")
    assert "can never" in towline("submit", "-n", 100_000, "--", "true", status=1).stderr
    towline("drain", "local")
    assert len(submit(towline, "-n", 1, "--array", "1-300", "--name", "[red]gyre", "--", "sleep", "600")) == 300
    towline("wait", "1", "--timeout", "1s", status=124)
    assert "drain" in towline("why", "1").stdout
    glance = towline("status").stdout
    assert "[red]gyre" in glance and "300 queued" in glance and len(glance.splitlines()) < 20
    towline("cancel", "1-300")
    assert set(states(towline).values()) == {"cancelled"}


def test_users_see_only_their_own_jobs(towline, tmp_path):
    towline("init")
    text = (towline.home / "deployment.toml").read_text().replace("unix:run/", f"unix:{towline.home}/run/")
    (towline.home / "deployment.toml").write_text(text)
    towline("up")
    for name in ("ada", "bo"):
        towline("add-user", name, tmp_path / name)
    ada, bo = Command(tmp_path / "ada", towline.cwd), Command(tmp_path / "bo", towline.cwd)
    assert sorted(path.name for path in (tmp_path / "ada/credentials").iterdir()) == ["authority.crt", "user-ada.pem"]
    (job,) = submit(ada, "-n", 1, "--", "echo", "private")
    ada("wait", job)
    for words in (("logs", job), ("cancel", job), ("fetch", job, "out"), ("remove", job), ("drain", "local")):
        assert bo(*words, status=1).stdout == ""
    assert states(bo) == {}
    assert states(ada) == states(towline) == {job: "completed"}


def test_credentials_inside_the_input_directory_stay_behind(towline, tmp_path):
    inside = Command(towline.cwd / "home", towline.cwd)
    try:
        (job,) = submit(inside, "-n", 1, "--", "ls", "-A")
        inside("wait", job)
        assert inside("logs", job).stdout == ""
    finally:
        inside("down")


def test_completion_offers_commands(towline):
    assert "_TOWLINE_COMPLETE" in towline("completion", "bash").stdout
    offered = towline(_TOWLINE_COMPLETE="bash_complete", COMP_WORDS="towline s", COMP_CWORD="1").stdout
    assert {"plain,submit", "plain,status", "plain,simulate"} <= set(offered.split())


def test_up_recovers_after_the_supervisor_was_killed(towline):
    towline("init")
    towline("up")
    supervisor = psutil.Process(running_pid(Home(towline.home)))
    daemons = supervisor.children()
    supervisor.kill()
    wait_until(lambda: all(map(has_ended, [supervisor, *daemons])), 10, "the daemons to end with their supervisor")
    assert "started" in towline("up").stderr
    towline.script("job.sh", "echo fine")
    assert towline("run", "-n", "1", "--", "./job.sh").stdout == "fine\n"


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_a_key_stands_for_one_submission(towline):
    (towline.cwd / "namelist").write_text("dt=300\n")
    first = "--key", "k", "-n", 1, "--", "echo", "one"
    assert submit(towline, *first) == submit(towline, *first) == ["1"]
    others = {
        "1 job, not 3": ("-n", 1, "--array", "1-3", "--", "echo", "one"),
        "the command, the number of ranks": ("-n", 2, "--", "echo", "two"),
        "the variable DT": ("-n", 1, "--env", "DT=600", "--", "echo", "one"),
        "`retries`": ("-n", 1, "--retries", 1, "--", "echo", "one"),
    }
    for difference, words in others.items():
        refusal = towline("submit", "--key", "k", *words, status=1).stderr
        assert "this key was used for job 1" in refusal and difference in refusal
    (towline.cwd / "namelist").write_text("dt=600\n")
    assert "the input files" in towline("submit", *first, status=1).stderr
    assert list(states(towline)) == ["1"]


def test_escape_sequences_from_a_job_do_not_reach_the_terminal(towline):
    title = "\x1b]0;title\x07\x1b[2J\x9b"
    words = "-n", 1, "--", "sh", "-c", f"echo '{title}blew up' >&2; exit 1"
    submit(towline, *words)
    waited = towline("wait", 1, status=1).stderr
    for shown in (waited, towline("why", 1).stdout, towline("submit", "--dry-run", *words).stdout):
        assert "blew up" in shown and not set(shown) & set("\x1b\x07\x9b")


def test_more_jobs_than_fit_one_request_are_cancelled_and_removed(towline):
    towline("init")
    towline("up")
    towline("drain", "local")
    for members in ("1-5000", "1-2"):
        submit(towline, "-n", 1, "--array", members, "--", "true")
    towline("cancel", "1-5000", "5001-5002")
    towline("remove", "--older-than", "0s")
    assert states(towline) == {}


def test_submit_takes_a_redirected_file_and_copies_the_rest_of_a_loops_list(towline):
    (towline.cwd / "deck").write_text("a\nb\n")
    script = """
        towline submit -n 1 -- cat < deck
        while read line; do towline submit -n 1 -- sh -c "echo $line; cat"; done < deck
        echo piped | towline submit -n 1 -- cat
        towline submit -n 1 -- cat <<< here
        timeout 100 towline submit -n 1 -- cat < deck
        cat deck | while read line; do id=$(towline submit -n 1 -- sh -c "echo $line; cat"); done
        while read line; do mapfile id < <(towline submit -n 1 -- sh -c "echo $line; cat"); done < deck
        cat deck | while read line; do mapfile id < <(towline submit -n 1 -- sh -c "echo $line; cat"); done
    """
    env = towline.env | {"PATH": f"{towline.program.parent}:{towline.env['PATH']}"}
    subprocess.run(["bash", "-ec", script], cwd=towline.cwd, env=env, check=True)
    towline("wait", "1-12")
    got = [" ".join(towline("logs", job).stdout.split()) for job in range(1, 13)]
    assert got == ["a b", "a b", "b", "piped", "here", "a b", *["a b", "b"] * 3]


@pytest.mark.parametrize("shell", ["ksh", "bash", "dash"])
def test_a_pipe_is_awaited_though_its_producer_is_slow_and_writes_elsewhere_meanwhile(towline, shell):
    script = f"""
prepare() {{ until grep -qs 'waiting for the end\\|submitted job' ../said; do sleep 0.1; done; }}
{{ prepare > /dev/null; echo late; }} | {towline.program} submit -n 1 -- cat 2> ../said
"""
    subprocess.run([shell, "-c", script], cwd=towline.cwd, env=towline.env, input=b"", check=True)
    towline("wait", 1)
    assert towline("logs", 1).stdout == "late\n"


def test_a_subshell_that_has_merely_inherited_a_pipes_other_end_is_no_producer(towline):
    script = f"""
mkfifo ../control
{towline.program} run -n 1 touch result < ../control 2> ../said &
exec 3> ../control
until [ -e result ] || grep -qs 'waiting for the end' ../said; do sleep 0.1; done | cat
exec 3>&-; wait
"""
    subprocess.run(["bash", "-c", script], cwd=towline.cwd, env=towline.env, check=True)
    assert "waiting for the end" not in (towline.cwd.parent / "said").read_text()


def test_run_needs_no_open_standard_stream(towline):
    script = f"{towline.program} run -n 1 sh -c 'echo 1 | tee out' <&- >&-"
    said = subprocess.run(["sh", "-c", script], cwd=towline.cwd, env=towline.env, capture_output=True, text=True)
    assert (said.returncode, (towline.cwd / "out").read_text()) == (0, "1\n")
    assert "Traceback" not in said.stderr


def test_an_endless_pipe_is_refused(towline):
    code = "from towline.cli import main, stdin; stdin._MOST_PIPED_BYTES = 1 << 20; main.main()"
    command = ["sh", "-c", 'ulimit -f 20000; yes | "$0" -c "$1" run -n 1 cat', sys.executable, code]
    said = subprocess.run(command, cwd=towline.cwd, env=towline.env, capture_output=True, text=True).stderr
    assert "standard input has not ended after 1 MiB" in said


def test_submit_takes_a_here_document_under_any_shell_and_wrapper(towline):
    towline.script("send", "towline submit -n 1 -- cat\ntrue")
    script = """
towline submit -n 1 -- \\
    cat <<END
plain
END
timeout 100 towline submit -n 1 -- wc -l <<END
$(seq 30000)
END
echo wrapped | timeout 100 ./send
printf 'a\\nb\\n' | while read line; do towline submit -n 1 -- cat <<END
$line
END
done
printf 'c\\nd\\n' | while read line; do timeout 100 ./send; done
"""
    (towline.cwd / "script").write_text(script)
    env = towline.env | {"PATH": f"{towline.program.parent}:{towline.env['PATH']}"}
    for shell in ("dash", "bash"):
        ids = subprocess.check_output([shell, "-e", "script"], cwd=towline.cwd, env=env, text=True, input="").split()
        towline("wait", *ids)
        assert [towline("logs", job).stdout.strip() for job in ids] == ["plain", "30000", "wrapped", "a", "b", "d", ""]


@pytest.mark.parametrize(
    ("shell", "script"),
    [
        ("dash", "while read x; do $T submit -n 1 -- cat; done <<END\na\nb\nEND"),
        ("dash", "while read x; do $T submit -n 1 -- cat\ndone <<A\na\nb\nA\nexit\n$T submit -n 1 -- cat <<B\ndeck\nB"),
        ("bash", ". ./library; each < <(printf 'a\\nb\\n'); true"),
    ],
)
def test_a_loop_keeps_its_list_though_its_jobs_get_the_rest(towline, shell, script):
    towline.script("library", "each() { while read x; do $T submit -n 1 -- cat; done; }")
    towline.script("script", script)
    env = towline.env | {"T": str(towline.program)}
    ids = subprocess.check_output([shell, "-e", "script"], cwd=towline.cwd, env=env, text=True, input="").split()
    towline("wait", *ids)
    assert [towline("logs", job).stdout for job in ids] == ["b\n", ""]


def test_a_table_may_be_piped_in(towline):
    words = ["submit", "--dry-run", "-n", 1, "--parameters", "/dev/stdin", "--", "echo", "{a}"]
    assert towline(*words, input="a\n1\n2\n").stdout.count("member") == 2


def test_a_column_whose_name_begins_with_member_does_not_merge_their_folders(towline, tmp_path):
    (tmp_path / "table.csv").write_text("member_type,v\nwarm,11\nwarm,22\n")
    output = ["--parameters", tmp_path / "table.csv", "--output", f"{tmp_path}/out/{{member_type}}"]
    towline("run", "-n", 1, *output, "--", "sh", "-c", "echo {v} > result")
    assert [(tmp_path / f"out/warm/{member}/result").read_text() for member in (1, 2)] == ["11\n", "22\n"]
