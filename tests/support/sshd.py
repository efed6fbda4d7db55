"""A real, private sshd, and an ssh client's settings that know only such servers.

    client = SshClient(tmp_path / "ssh")
    with running_sshd(tmp_path / "marlin") as server:
        client.add("marlin", server)
        subprocess.run(["ssh", "marlin", "pwd"], env=client.env())  # prints server.home

On a Slurm cluster's login machine: `running_sshd(directory, cluster.prefix(), cluster.login, {"SLURM_CONF": ...})`.
Neither end reads or writes the machine's ~/.ssh or /etc/ssh, and no name is looked up in DNS.
"""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.support.processes import family

_UNPACKED = Path(sys.prefix, "openssh-server/usr")  # by scripts/setup
_SSH = shutil.which("ssh")
needs_sshd = pytest.mark.skipif(not (_SSH and _UNPACKED.exists()), reason="needs `scripts/setup dev`")
# Listens on a port of the system's choice, which sshd cannot do, and starts `sshd -i` for each connection.
_LISTENER = """
import select, socket, subprocess, sys
listener = socket.create_server((sys.argv[1], 0))
print(listener.getsockname()[1], flush=True)
while sys.stdin not in select.select([listener, sys.stdin], [], [])[0]:
    with listener.accept()[0] as connection:
        subprocess.Popen(sys.argv[2:], stdin=connection, stdout=connection)
"""
_NOBODY = 65534


def _new_key(path):
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", path], check=True)
    return Path(f"{path}.pub").read_text()


class Sshd:
    """It has one account, `tester`, whose home is `home`."""

    def __init__(self, directory, host):
        self.directory, self.host, self.home = directory, host, directory / "home"
        self.home.mkdir(parents=True)
        self.host_key, self.authorized = _new_key(directory / "host_key"), directory / "authorized_keys"
        self.port = self.process = None

    @contextlib.contextmanager
    def logins_expired(self):
        """New logins are refused meanwhile. Connections that exist go on, as with one-time codes."""
        keys = self.authorized.read_text()
        self.authorized.write_text("")
        try:
            yield
        finally:
            self.authorized.write_text(keys)

    def drop_connections(self):
        for pid in family(self.process.pid):
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/comm").read_text().startswith("sshd"):
                    os.kill(pid, signal.SIGKILL)


@contextlib.contextmanager
def running_sshd(directory, prefix=(), host="127.0.0.1", env=None, shell="/bin/bash", settings=""):
    """`env` is added to each session's. `prefix` must end as the user nobody, as a Slurm cluster's does."""
    server = Sshd(directory, host)
    prefix = prefix or ["unshare", "--user", f"--map-user={_NOBODY}", f"--map-group={_NOBODY}"]
    (directory / "passwd").write_text(f"tester:x:{_NOBODY}:{_NOBODY}::{server.home}:{shell}\n")
    (directory / "group").write_text(f"tester:x:{_NOBODY}:\n")
    lines = [settings, f"HostKey {directory}/host_key", f"AuthorizedKeysFile {server.authorized}", "StrictModes no"]
    lines += ["UsePAM no", "PasswordAuthentication no", "KbdInteractiveAuthentication no", "LoginGraceTime 0"]
    lines += ["SetEnv " + " ".join(f'"{name}={value}"' for name, value in env.items())] if env else []
    for setting, name in (("SshdSessionPath", "sshd-session"), ("SshdAuthPath", "sshd-auth")):  # from OpenSSH 9.8 on
        lines += [f"{setting} {path}" for path in _UNPACKED.glob(f"lib/openssh/{name}")]
    (directory / "sshd_config").write_text("\n".join(lines) + "\n")
    sshd = [
        *("env", "LD_PRELOAD=libnss_wrapper.so"),
        *(f"NSS_WRAPPER_PASSWD={directory}/passwd", f"NSS_WRAPPER_GROUP={directory}/group"),
        *(_UNPACKED / "sbin/sshd", "-i", "-f", directory / "sshd_config", "-E", directory / "sshd.log"),
    ]
    command = [*prefix, sys.executable, "-c", _LISTENER, host, *sshd]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server.process:
        try:
            server.port = int(server.process.stdout.readline())
            yield server
        finally:
            server.drop_connections()


class SshClient:
    """ssh finds `~/.ssh` through the password file, not HOME. So `bin` has an `ssh` that names `config` instead."""

    def __init__(self, directory):
        self.directory, self.config, self.bin = directory, directory / "config", directory / "bin"
        self.bin.mkdir(parents=True)
        self.key = _new_key(directory / "key")
        (self.bin / "ssh").write_text(f'#!/bin/sh\nexec {_SSH} -F {shlex.quote(str(self.config))} "$@"\n')
        (self.bin / "ssh").chmod(0o755)
        # The resolver refuses a name with two dots in a row without asking any server.
        self.config.write_text(
            f"Host *\nHostName %h..invalid\nUser tester\nIdentityFile {directory}/key\nIdentitiesOnly yes\n"
            f"IdentityAgent none\nUserKnownHostsFile {directory}/known_hosts\nGlobalKnownHostsFile /dev/null\n"
        )

    def env(self, base=os.environ):
        return {**base, "PATH": f"{self.bin}:{base['PATH']}"}

    def configure(self, name, settings):
        """These win over earlier settings."""
        self.config.write_text(f"Host {name}\n{settings}\n{self.config.read_text()}")

    def add(self, name, server):
        self.configure(name, f"HostName {server.host}\nPort {server.port}")
        with (self.directory / "known_hosts").open("a") as file:
            file.write(f"[{server.host}]:{server.port} {server.host_key}")
        with server.authorized.open("a") as file:
            file.write(self.key)

    @contextlib.contextmanager
    def master(self, name, prefix=()):
        """A ControlMaster, as a person would open after typing a one-time code."""
        with tempfile.TemporaryDirectory(dir="/tmp") as short:
            self.configure(name, f"ControlPath {short}/master")
            command = [*prefix, self.bin / "ssh", "-M", name, "echo; exec cat"]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
                try:
                    assert process.stdout.readline()
                    yield
                finally:
                    subprocess.run([*prefix, self.bin / "ssh", "-O", "exit", name], capture_output=True)
