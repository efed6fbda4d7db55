"""One login at a site, which lasts for a whole `add-site` or `apply`.

So a login that expires meanwhile interrupts nothing, and every request reaches the same one of several login nodes.
"""

import contextlib
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import IO, Any

import msgspec

from towline.admin.accounts import Account, Login
from towline.admin.installing import install
from towline.admin.requests import READY, Reply, Request
from towline.host.home import Home
from towline.protocol.base import Refusal

_SSH_FAILED = 255
Tell = Callable[[str], object]


@dataclass
class Visit:
    site: str
    login: Login
    process: subprocess.Popen[bytes]
    stderr: IO[str]

    def ask(self, request: Request, shape: Any = None) -> Any:
        assert self.process.stdin and self.process.stdout
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(msgspec.json.encode(request) + b"\n")
            self.process.stdin.flush()
        if not (line := self.process.stdout.readline()).endswith(b"\n"):
            status = self.process.wait()
            self.stderr.seek(0)
            said = self.stderr.read().strip()
            if status == _SSH_FAILED:
                raise self.login.explain(said)
            raise Refusal(f"at {self.site}, Towline ended with status {status}: {said[-2000:]}")
        reply = msgspec.json.decode(line, type=Reply)
        if reply.refusal is not None:
            raise Refusal(f"at {self.site}: {reply.refusal}", "site_refused")
        return msgspec.json.decode(reply.value, type=shape)


@contextlib.contextmanager
def visiting(home: Home, site: str, account: Account, login: Login, tell: Tell) -> Iterator[Visit]:
    """Installs this release there if need be, and starts its `at_site.py`."""
    folder = install(home, site, account, login, tell)
    command = login.command(remote=[f"{folder}/python", "-m", "towline.admin.at_site", site])
    with tempfile.TemporaryFile("a+", errors="replace") as stderr:
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=stderr, start_new_session=True)
        try:
            for line in process.stdout or ():
                if line.endswith(READY):
                    break
            yield Visit(site, login, process, stderr)
        finally:  # after Ctrl-C too, the site finishes the request that it has, so its daemons are not left down
            process.communicate()
