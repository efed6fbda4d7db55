"""Runs commands in another account through the user's own `ssh`, so that `~/.ssh/config` applies.

- Nothing prompts, except `logged_in` when a person is there to answer.
- A ControlMaster that the user has opened is used. None is left behind, and the user's is never closed.
- Words reach the far program as they are, whether the account's shell is bash, zsh or tcsh. Secrets belong on stdin,
  since other users can read command lines at both ends.
"""

import contextlib
import dataclasses
import re
import shlex
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from typing import IO

from towline.protocol.base import Refusal

_SSH_FAILED, _NOT_FOUND = 255, 127
BEGUN = "towline-has-logged-in"  # printed after whatever the account's start-up files print
_ALWAYS = [
    *("-T", "-a", "-x", "-oRemoteCommand=none", "-oConnectTimeout=30"),
    *("-oServerAliveInterval=15", "-oServerAliveCountMax=4"),
]
# What ssh says, the error's code, and the remedy. The first that matches counts.
_CAUSES = [
    ("Could not resolve hostname|hostname contains invalid", "ssh_unknown_host", "Check the name, and ~/.ssh/config"),
    ("IDENTIFICATION HAS CHANGED", "ssh_changed_key", "The host's key has changed: ask the centre whether it should"),
    ("Host key verification failed", "ssh_unknown_key", "Run `{ssh}` once by hand, and check the host's key"),
    (
        r"Permission denied \(|Too many authentication failures|(?i:(password|account) (has )?expired)",
        "ssh_login",
        "The login has expired, or needs a person. Renew its key or ticket. Where it takes a password or a one-time "
        "code, give the host a ControlPath in ~/.ssh/config, and log in with `{master}`",
    ),
    ("connect to host|banner exchange", "ssh_unreachable", "Check the name and port, and any VPN that it needs"),
    ("", "ssh_failed", "Check that `{ssh}` works, and try again"),
]


class SshError(Refusal):
    """ssh itself failed, as opposed to the command that it was to run."""


@dataclasses.dataclass(frozen=True)
class Ssh:
    destination: str
    options: tuple[str, ...] = ()
    program: str = "ssh"

    @classmethod
    def parse(cls, text: str) -> "Ssh":
        """Takes `marlin`, `me@marlin`, or a command that ends with one of those, such as `ssh -J bastion marlin`."""
        try:
            *options, destination = shlex.split(text)
        except ValueError:
            options, destination = [], ""
        program = options.pop(0) if options and options[0].endswith("ssh") else "ssh"
        if not re.fullmatch(r"[\w\[][\w.@:/%+\[\]-]*", destination) or (options and not options[0].startswith("-")):
            raise Refusal(f"write {text!r} as HOST, USER@HOST or `ssh OPTIONS HOST`")
        return cls(destination, tuple(options), program)

    def __str__(self) -> str:
        return shlex.join([self.program, *self.options, self.destination])

    def command(self, *options: str, remote: Sequence[str] = ()) -> list[str]:
        """An ssh command that never prompts. `options` go first, so they win.

        Start it in a new session, because BatchMode does not reach a jump host, whose ssh would use the terminal.
        """
        unattended = [*options, "-oBatchMode=yes", "-oControlMaster=no"]
        return ["env", "SSH_ASKPASS_REQUIRE=never", *self._command(unattended, remote)]

    def _command(self, options: Sequence[str], remote: Sequence[str]) -> list[str]:
        line = [f"echo {BEGUN}; exec {' '.join(map(quote, remote))}"] if remote else []
        return [self.program, *options, *self.options, *_ALWAYS, "--", self.destination, *line]

    def run(self, remote: Sequence[str], stdin: bytes | IO[bytes] = b"", timeout_s: float | None = None) -> bytes:
        """Returns the command's stdout. If it fails, raises a `Refusal` with the end of its stderr."""
        try:
            done = subprocess.run(
                self.command("-oClearAllForwardings=yes", remote=remote),
                input=stdin if isinstance(stdin, bytes) else None,
                stdin=None if isinstance(stdin, bytes) else stdin,
                capture_output=True,
                timeout=timeout_s,
                start_new_session=True,
            )
        except subprocess.TimeoutExpired:
            raise SshError(f"`{self}` gave no answer in {timeout_s:g} s", "ssh_failed") from None
        _, begun, output = done.stdout.partition(f"{BEGUN}\n".encode())
        said = done.stderr.decode(errors="replace")
        if not begun and done.returncode == _NOT_FOUND:
            raise SshError(f"cannot run `{self}`: {_end_of(said)}", "ssh_failed")
        if not begun or done.returncode == _SSH_FAILED:
            raise self.explain(said or ("" if begun else done.stdout.decode(errors="replace")))
        if done.returncode:
            reason = _end_of(said, 8) or f"{remote[0]} ended with status {done.returncode}"
            raise Refusal(f"at {self.destination}: {reason}", "remote_failed")
        return output

    def explain(self, stderr: str) -> SshError:
        """The error for an ssh that has failed with these words."""
        code, remedy = next((code, remedy) for pattern, code, remedy in _CAUSES if re.search(pattern, stderr))
        remedy = remedy.format(ssh=self, master=dataclasses.replace(self, options=("-fNM", *self.options)))
        return SshError(f"`{self}` failed: {_end_of(stderr).rstrip('.') or 'the connection was lost'}. {remedy}", code)

    @contextlib.contextmanager
    def logged_in(self, *, may_prompt: bool) -> Iterator["Ssh"]:
        """Checks the login. If it needs a person who is there, they answer once for all that runs in the block."""
        try:
            self.run(["true"], timeout_s=300)
        except SshError as error:
            if not may_prompt or error.code not in ("ssh_login", "ssh_unknown_key"):
                raise
        else:
            yield self
            return
        with tempfile.TemporaryDirectory(dir="/tmp") as folder:  # a socket's path must be short
            shared = dataclasses.replace(self, options=(f"-oControlPath={folder}/master", *self.options))
            # `cat` ends with its stdin, so the master never outlives this process.
            command = shared._command(["-oControlMaster=yes", "-oControlPersist=no"], ["cat"])
            pipe = subprocess.PIPE
            with (
                open(f"{folder}/stderr", "w+", errors="replace") as said,
                subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=said) as master,
            ):
                try:
                    if not any(BEGUN.encode() in line for line in master.stdout or ()):
                        said.seek(0)
                        raise self.explain(said.read())
                    yield shared
                finally:
                    master.terminate()


def quote(word: str) -> str:
    """Unlike `shlex.quote`, this also suits tcsh, which expands `!` inside quotes and takes no line break there."""
    if "\n" in word or "\0" in word:
        raise Refusal(f"{word!r} has a line break or a NUL, which cannot be passed through ssh")
    return word if re.fullmatch(r"[\w./-]+", word) else "'" + re.sub(r"(['!\\])", r"'\\\1'", word) + "'"


def _end_of(text: str, lines: int = 3) -> str:
    return "\n".join([line.strip() for line in text.splitlines() if line.strip()][-lines:])
