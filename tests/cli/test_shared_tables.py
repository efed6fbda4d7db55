"""`fetch` adds a job's rows to a table that others have changed only on proof, and otherwise asks."""

import pytest

from tests.cli.test_needs import submit, user  # noqa: F401
from tests.client.played import files_in, shell
from towline.client import Client, Job, Refusal


def test_a_job_that_might_have_removed_the_file_asks(user):  # noqa: F811
    one, two = (submit(user, f"if [ -f log ]; then rm log; fi; echo {row} | tee out{row} >> log")[0] for row in (1, 2))
    user("wait", one, two)
    user("fetch", one, ".")
    said = user("fetch", two, ".", status=1).stderr
    assert all(word in said for word in (str(user.cwd / "log"), "--append", "--replace"))
    assert files_in(user.cwd) == {"log": "1", "out1": "1"}
    user("fetch", two, ".", "--append", "--replace", status=2)
    user("fetch", two, ".", "--replace")
    assert files_in(user.cwd) == {"log": "2", "log.yours": "1", "out1": "1", "out2": "2"}


def test_an_equal_row_arrives_once_and_a_reruns_only_on_request(user):  # noqa: F811
    shell(user.cwd, "echo head > log")
    [job] = submit(user, "echo ok >> log")
    shell(user.cwd, "printf 'mine\\nok\\n' >> log")
    user("wait", job)
    [again] = user("rerun", job).stdout.split()
    user("wait", again)
    for _ in range(2):
        user("fetch", again, ".")
    assert "another try" in user("fetch", job, ".", status=1).stderr
    assert files_in(user.cwd) == {"log": "head mine ok ok"}
    user("fetch", job, ".", "--append")
    assert files_in(user.cwd) == {"log": "head mine ok ok ok"}


def test_from_python(user, monkeypatch, tmp_path):  # noqa: F811
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    shell(user.cwd, "echo head > log")
    with Client(user.home) as client:
        ids = client.submit(Job(ranks=1, command="sh -c 'echo {member} >> log'", array="1-3", input=str(user.cwd)))
        client.wait(ids)
        for id in ids[:2]:
            client.fetch(id, user.cwd)
        shell(user.cwd, "sed -i s/head/HEAD/ log")
        with pytest.raises(Refusal, match="has been edited") as refused:
            client.fetch(ids[2], user.cwd)
        assert refused.value.code == "conflict"
        client.fetch(ids[2], user.cwd, append=True)
    assert files_in(user.cwd) == {"log": "HEAD 1 2 3"}
