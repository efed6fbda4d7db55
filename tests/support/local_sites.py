"""Sites of the `local` provider on a loopback address, each with its own home, as `add-site --here` makes them."""

import contextlib
import json
import random
import re
import socket

import msgspec

from tests.support.lab import wait_until
from towline import deploy
from towline.host import supervisor
from towline.host.home import Home

# Each line is new, so a job that does any work twice does not end with the lines that it has shown.
_COUNTER = "until [ -e go ]; do echo $RANDOM$RANDOM | tee -a lines; sleep 0.2; done"


class LocalSites(contextlib.ExitStack):
    def __init__(self, towline, names):
        """`towline` is the admin's command. The first site has the only coordinator."""
        super().__init__()
        self.towline, self.top, self.file = towline, towline.home.parent, Home(towline.home).file
        self.host = "127.{}.{}.{}".format(*(random.SystemRandom().randrange(1, 255) for _ in range(3)))
        deploy.initialise(Home(towline.home), [deploy.SitePlan(name, "local", "host") for name in names])
        gateway = r'(?:(host:\d+)", public = ")?host:\d+'
        self.file.write_text(
            re.sub(gateway, lambda found: '", public = "'.join([self.address()] * (1 + bool(found[1]))), self.text())
        )
        with self.editing() as settings:
            (destination := self.top / "destination").mkdir()
            settings["sites"][names[0]]["deliver_roots"] = [str(destination)]
            settings["timing"] = {"lease_s": 10, "patience_s": 40}
            settings["coordinators"] = [{"site": names[0], "address": self.address(), "path": "coordinator"}]
        for name in names:
            self.callback(supervisor.stop, self.home(name))

    def address(self):
        """Its port stays bound on another address, so the kernel gives it to nobody who would bind all addresses."""
        (sock := self.enter_context(socket.socket())).bind(("127.0.0.1", 0))
        return f"{self.host}:{sock.getsockname()[1]}"

    def home(self, site):
        return Home(self.top / f"site-{site}")

    def text(self):
        return self.file.read_text()

    @contextlib.contextmanager
    def editing(self):
        yield (settings := msgspec.toml.decode(self.text()))
        self.file.write_bytes(msgspec.toml.encode(settings))

    def pids(self):
        return {path.name: supervisor.running_pid(Home(path)) for path in self.top.glob("site-*")}

    def job(self, number):
        return json.loads(self.towline("status", number, "--json").stdout)

    def start_jobs(self, *sites):
        """Job 1 completes. Job 2 counts at one of those sites, and takes no checkpoint by itself."""
        self.towline("submit", "-n", 1, "--", "echo", "result")
        options = [f"--site={site}" for site in sites]
        self.towline("submit", "-n", 1, "--checkpoint-every", "1h", *options, "--", "bash", "-c", _COUNTER)
        self.towline("wait", 1)

    def block_a_delivery(self):
        """Job 3 succeeds, and then waits because of the file that is returned."""
        (in_the_way := self.top / "destination/history.nc").write_text("of an earlier experiment\n")
        self.towline("submit", "-n", 1, "--deliver", f"*.nc:a:{in_the_way.parent}", "--", "touch", in_the_way.name)
        wait_until(lambda: "completes it as it is" in (self.job(3)["reason"] or ""), 200)
        return in_the_way

    def work_so_far(self):
        wait_until(lambda: self.job(2)["state"] == "running", 200)
        wait_until(lambda: "lines" in self.towline("ls", 2).stdout)
        return wait_until(lambda: self.towline("cat", 2, "lines").stdout)

    def finish_jobs(self, work):
        """Checks that the result and that work have been kept."""
        wait_until(lambda: self.job(2)["state"] == "running", 200)
        (self.towline.cwd / "go").touch()
        self.towline("put", 2, "go")
        self.towline("wait", 2)
        assert self.towline("logs", 2).stdout.startswith(work)
        assert self.towline("logs", 1).stdout == "result\n"
