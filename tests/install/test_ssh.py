"""Running commands through a real ssh and sshd."""

import json
import shutil
import sys

import pytest

from tests.support.sshd import SshClient, needs_sshd, running_sshd
from towline.host.ssh import Ssh, SshError
from towline.protocol.base import Refusal

pytestmark = needs_sshd
MARLIN = Ssh("marlin")


@pytest.fixture
def client(tmp_path, monkeypatch):
    client = SshClient(tmp_path / "ssh")
    monkeypatch.setenv("PATH", client.env()["PATH"])
    return client


@pytest.fixture
def server(tmp_path, client, request):
    with running_sshd(tmp_path / "marlin", shell=shutil.which(getattr(request, "param", "bash"))) as server:
        client.add("marlin", server)
        yield server


def failure(ssh):
    with pytest.raises(SshError) as caught:
        ssh.run(["true"])
    return caught.value.code


@pytest.mark.parametrize("server", ["bash", "tcsh"], indirect=True)
def test_words_and_stdin_arrive_as_they_are_and_greetings_are_left_out(server):
    for name in (".bashrc", ".cshrc"):
        (server.home / name).write_text("echo -n Welcome\n")
    words = ["", "a b", "it's", '"$HOME"', "`id`;*", "!!", "a!b\\", "~", "é", "-n", "#", "{a,b}"]
    program = "import json, sys; print(json.dumps([*sys.argv[1:], input()]))"
    assert json.loads(MARLIN.run([sys.executable, "-c", program, *words], b"secret")) == [*words, "secret"]


def test_each_failure_is_told_apart(client, server):
    with pytest.raises(Refusal, match=r"^at marlin: no room$") as caught:
        MARLIN.run(["sh", "-c", "echo no room >&2; exit 1"])
    assert caught.value.code == "remote_failed"
    assert failure(Ssh("marlni")) == "ssh_unknown_host"
    assert failure(Ssh("marlin", program="no-such-ssh")) == "ssh_failed"
    with server.logins_expired():
        assert failure(MARLIN) == "ssh_login"
    (client.directory / "known_hosts").write_text(f"[{server.host}]:{server.port} {client.key}")
    assert failure(MARLIN) == "ssh_changed_key"
    (client.directory / "known_hosts").unlink()
    assert failure(MARLIN) == "ssh_unknown_key"


def test_the_users_master_is_used_and_left_open(client, server):
    with client.master("marlin"), server.logins_expired():
        with MARLIN.logged_in(may_prompt=False) as ssh:
            assert ssh.run(["pwd"]).decode() == f"{server.home}\n"
        assert MARLIN.run(["echo", "still"]) == b"still\n"


def test_a_person_is_asked_once_and_only_if_there_is_one(client, server, tmp_path, monkeypatch):
    MARLIN.run(["ssh-keygen", "-p", "-P", "", "-N", "a phrase", "-f", str(client.directory / "key")])
    (person := tmp_path / "person").write_text(f"#!/bin/sh\necho asked >> {tmp_path}/asked\necho a phrase\n")
    person.chmod(0o755)
    monkeypatch.setenv("SSH_ASKPASS", str(person))
    monkeypatch.setenv("SSH_ASKPASS_REQUIRE", "force")
    with pytest.raises(SshError, match="ssh -fNM marlin"), MARLIN.logged_in(may_prompt=False):
        pass
    with MARLIN.logged_in(may_prompt=True) as ssh:
        assert [ssh.run(["echo", word]) for word in "ab"] == [b"a\n", b"b\n"]
    assert (tmp_path / "asked").read_text() == "asked\n"
    assert failure(ssh) == "ssh_login"


def test_what_names_a_login():
    assert Ssh.parse("me@marlin") == Ssh("me@marlin")
    assert Ssh.parse("ssh -J 'a b' marlin") == Ssh.parse("-J 'a b' marlin") == Ssh("marlin", ("-J", "a b"))
    for text in ("", "-oProxyCommand=id", "marlin; id", "marlin kestrel", "'marlin", "ssh marlin -v", "$(id)"):
        with pytest.raises(Refusal, match="as HOST"):
            Ssh.parse(text)
