"""`accounts.toml`: how this home's admin logs in at each site, and where Towline is installed there.

It is apart from `deployment.toml` because ssh's host names are one person's own.
"""

import contextlib
import fcntl
import subprocess
from collections.abc import Iterator, Sequence
from typing import IO

import msgspec

from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.ssh import Ssh
from towline.host.toml import read_toml
from towline.protocol.base import Refusal
from towline.protocol.deployment import Config
from towline.protocol.versions import check_version

ACCOUNTS_VERSION = 1  # also of `rollout.json` beside it, and of each site's `applied.json`


class Account(Config):
    ssh: str | None = None  # HOST, USER@HOST or `ssh OPTIONS HOST`. None means the caller's own account
    directory: str | None = None  # the site's home, from the account's; by default `towline-SITE`
    python: str | None = None  # by default one on the login shell's PATH
    setup: list[str] = []  # shell lines that run first, such as `module load python`

    def log_in(self, *, may_prompt: bool) -> "contextlib.AbstractContextManager[Login]":
        return Ssh.parse(self.ssh).logged_in(may_prompt=may_prompt) if self.ssh else contextlib.nullcontext(Here())


class _Accounts(Config):
    version: int
    sites: dict[str, Account] = {}


class Here:
    """Takes the place of `Ssh` for the caller's own account."""

    def command(self, *, remote: Sequence[str]) -> list[str]:
        return list(remote)

    def run(self, remote: Sequence[str], stdin: bytes | IO[bytes] = b"", timeout_s: float | None = None) -> bytes:
        data = stdin if isinstance(stdin, bytes) else stdin.read()
        done = subprocess.run(remote, input=data, capture_output=True)
        if done.returncode:
            raise self.explain(done.stderr.decode(errors="replace"))
        return done.stdout

    def explain(self, stderr: str) -> Refusal:
        return Refusal(stderr.strip()[-1000:], "remote_failed")


Login = Ssh | Here


def read_accounts(home: Home) -> dict[str, Account]:
    if not (file := home.path / "accounts.toml").exists():
        return {}
    accounts = read_toml(file, _Accounts)
    check_version(file, accounts.version, ACCOUNTS_VERSION)
    return accounts.sites


def write_accounts(home: Home, sites: dict[str, Account]) -> None:
    replace_file(home.path / "accounts.toml", msgspec.toml.encode(_Accounts(version=ACCOUNTS_VERSION, sites=sites)))


@contextlib.contextmanager
def one_change_at_a_time(home: Home) -> Iterator[None]:
    with (home.make_private("run") / "apply.lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Refusal(f"another `add-site` or `apply` is changing {home.path}: try again once it ends") from None
        yield
