"""Sites on the loopback address, set up with `towline add-site --here` and changed with `towline apply`."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import msgspec

CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.monotonic()
# Prints a random mark, and then a step with another in each half second, until a file named `go` appears.
COUNTER = "#!/bin/bash\necho mark $RANDOM$RANDOM\ni=0\nuntil [ -e go ]; do i=$((i+1)); echo step $i $RANDOM$RANDOM | tee -a steps; sleep 0.5; done\necho end\n"


class NotSetUp(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - BEGAN:4.0f} s]", *words, flush=True)


def until(test, limit_s, what=None):
    end = time.monotonic() + limit_s
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.5)
    if what and not result:
        raise NotSetUp(f"{what} did not come about")
    return result


def free_ports(count):
    for _ in range(200):
        first = random.randrange(11000, 19000, 100)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
    raise NotSetUp("there are no free ports")


class Sites:
    def __init__(self):
        self.top = Path(tempfile.mkdtemp())
        self.admin, self.work, self.account = self.top / "admin", self.top / "work", self.top / "account"
        self.file, self.first, self.ports = self.admin / "deployment.toml", free_ports(70), {}
        self.reserved = socket.create_server(("127.0.0.1", self.first + 69))  # keeps other cases off these ports
        self.command, self.env, self.endings = ["towline"], {}, []
        self.work.mkdir()
        self.account.mkdir()

    def home(self, site):
        return self.account / f"towline-{site}"

    def port(self, site):
        return self.ports.setdefault(site, self.first + 10 * len(self.ports))

    def tl(self, *words, home=None, must=False, show=False, timeout=150, cwd=None):
        env = dict(os.environ, TOWLINE_HOME=str(home or self.admin), HOME=str(self.account), **self.env)
        with subprocess.Popen(
            [*self.command, *map(str, words)],
            env=env,
            cwd=cwd or self.work,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        ) as process:
            try:
                out, err = process.communicate(timeout=timeout)
                done = subprocess.CompletedProcess(words, process.returncode, out, err)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                done = subprocess.CompletedProcess(
                    words, 124, "", f"{process.communicate()[1]}(no answer in {timeout} s)"
                )
        if show:
            say("$ towline", *words, f"-> {done.returncode}\n" + (done.stdout + done.stderr).rstrip()[-2500:])
        if must and done.returncode:
            raise NotSetUp(f"towline {words}: {(done.stdout + done.stderr)[-1500:]}")
        return done

    @contextlib.contextmanager
    def editing(self):
        settings = msgspec.toml.decode(self.file.read_bytes())
        yield settings
        self.file.write_bytes(msgspec.toml.encode(settings))

    def describe(self, *names, lease_s=5, patience_s=15, replicated=False):
        """Writes the file for sites of the `local` provider, with short time-outs. The first has the coordinator."""
        self.tl("init", *(f"--site={name}=local@127.0.0.1:{self.port(name)}" for name in names), must=True)
        with self.editing() as settings:
            settings["timing"] = {"lease_s": lease_s, "patience_s": patience_s}
            if not replicated:
                settings["coordinators"] = [
                    {k: v for k, v in settings["coordinators"][0].items() if not k.startswith("etcd")}
                ]
            for name, site in settings["sites"].items():
                (nodes := self.top / f"nodes-{name}").mkdir()
                site.update(node_path=str(nodes), slots_per_node=2)

    def queue(self, site):
        """A `command` provider, whose pilots outlive the site's daemons as those of a batch queue do."""
        (folder := self.top / f"queue-{site}").mkdir(exist_ok=True)
        return (
            {
                "kind": "command",
                "poll_s": 1,
                "listen": "127.0.0.1",
                "submit": f'touch {folder}/$TOWLINE_NAME.new; echo "$TOWLINE_SCRIPT $TOWLINE_OUTPUT" > {folder}/$TOWLINE_NAME.new; '
                f"mv {folder}/$TOWLINE_NAME.new {folder}/$TOWLINE_NAME.job",
                "list": f'for f in $(ls {folder} | sed -n "s/.job$//p"); do echo $f running 1; done',
                "cancel": f"rm -f {folder}/$TOWLINE_NAME.job",
            }
            if self._serve_queue(folder)
            else None
        )

    def _serve_queue(self, folder):
        import threading

        over, pilots = threading.Event(), {}

        def serve():
            while True:
                is_over = over.wait(0.1)
                for file in folder.glob("*.job"):
                    with contextlib.suppress(OSError):
                        if file not in pilots:
                            script, output = file.read_text().split()
                            with open(output, "ab") as log:
                                pilots[file] = subprocess.Popen(
                                    [script, "0"],
                                    stdin=subprocess.DEVNULL,
                                    stdout=log,
                                    stderr=log,
                                    cwd="/",
                                    env=dict(os.environ, HOME=str(self.account)),
                                    start_new_session=True,
                                )
                for file, pilot in list(pilots.items()):
                    if pilot.poll() is None and (is_over or not file.exists()):
                        os.killpg(pilot.pid, signal.SIGKILL)
                        pilot.wait()
                    if pilot.poll() is not None:
                        file.unlink(missing_ok=True)
                        del pilots[file]
                if is_over:
                    return

        (thread := threading.Thread(target=serve, daemon=True)).start()
        self.endings.append(lambda: (over.set(), thread.join()))
        return True

    def add(self, site, *options, must=True, **how):
        self.port(site)
        return self.tl("add-site", site, "--here", "--no-pilot", *options, must=must, **how)

    def add_new(self, site, *options, **how):
        return self.add(site, "--provider", "local", "--host", "127.0.0.1", "--port", self.port(site), *options, **how)

    def add_all(self):
        """The first site is installed by `add-site`. The others get a copy of its installation, which saves time."""
        first, *others = self.ports
        self.by_hand()
        self.add(first)
        for site in others:
            self.copy_installation(site)
            with (self.admin / "accounts.toml").open("a") as file:
                file.write(f"\n[sites.{site}]\n")
        self.tl("apply", must=True)

    def copy_installation(self, site):
        for link in [each for each in self.account.glob("*/releases/*") if each.is_symlink()]:
            if not (copy := self.home(site) / "releases" / link.name).exists():
                copy.parent.mkdir(parents=True, exist_ok=True)
                subprocess.run(["cp", "-al", link.resolve(), copy.parent], check=True)
                copy.symlink_to(link.readlink())

    def install_next_release(self):
        """From now on `towline` is a build that differs from the sites' by one comment."""
        import towline

        folder = Path(tempfile.mkdtemp(dir=self.top))
        shutil.copytree(Path(towline.__file__).parent, folder / "towline")
        with (folder / "towline" / "__init__.py").open("a") as file:
            file.write(f"# {folder.name}\n")
        self.command, self.env["PYTHONPATH"] = [sys.executable, "-m", "towline"], str(folder)

    def by_hand(self, *names):
        """Exports and starts each site, which is quicker than an installation."""
        for site in names or list(self.ports):
            self.tl("export", site, self.home(site), must=True)
            if (self.home(site) / "run").exists():
                self.tl("down", home=self.home(site))
            self.tl("up", home=self.home(site), must=True)

    def script(self, name, text):
        (self.work / name).write_text(text)
        (self.work / name).chmod(0o755)
        return f"./{name}"

    def submit(self, *words, **how):
        return json.loads(self.tl("submit", "--json", *words, must=True, **how).stdout)["jobs"][0]

    def job(self, job, timeout=30):
        done = self.tl("status", job, "--json", timeout=timeout)
        return json.loads(done.stdout) if done.stdout.startswith("{") else {}

    def await_state(self, job, state, limit_s=60):
        until(lambda: self.job(job).get("state") == state, limit_s, f"the state {state} of job {job}")

    def lines(self, job):
        return self.tl("logs", job, timeout=30).stdout.splitlines()

    def result(self, *options):
        """Runs a job to its end. Returns its id, and the hash of the file `result` that it has made."""
        job = self.submit(
            "-n",
            "1",
            *options,
            "--",
            self.script("make", "#!/bin/sh\nhead -c 3000000 /dev/urandom > result\nsha256sum < result\n"),
        )
        self.await_state(job, "completed")
        return job, self.lines(job)[0].split()[0]

    def counter(self, *options):
        """Starts a job that has a checkpoint, and has worked on since. Returns its id and its newest line."""
        job = self.submit("-n", "1", "--checkpoint-every", "1h", *options, "--", self.script("count", COUNTER))
        self.await_state(job, "running")
        self.tl("checkpoint", job, must=True)
        return job, self.later_line(job)

    def later_line(self, job):
        def steps():
            return self.tl("cat", job, "steps", timeout=30).stdout.splitlines()

        count = len(steps())
        return until(lambda: steps()[count + 6 :], 60, "the job's next steps")[-1]

    def ends_with_line(self, job, line):
        """Lets a counter finish. Returns whether the work up to that line was kept."""
        self.await_state(job, "running")
        (self.work / "go").touch()
        self.tl("put", job, "go", must=True)
        self.await_state(job, "completed")
        self.tl("history", job, show=True)
        say(f"the line {line!r} is in the job's output:", is_kept := line in self.lines(job))
        return is_kept

    def fetches(self, job, digest, show=True):
        import hashlib

        folder = Path(tempfile.mkdtemp(dir=self.top)) / "out"
        self.tl("fetch", job, folder, show=show, timeout=40)
        return (folder / "result").exists() and hashlib.sha256((folder / "result").read_bytes()).hexdigest() == digest

    def close(self):
        homes = {file.parents[1] for file in self.top.glob("*/*/run/supervisor-*.pid")} | {self.admin}
        from towline.host import supervisor
        from towline.host.home import Home

        for home in homes:  # no job needs to be saved any more
            with contextlib.suppress(Exception):
                supervisor.stop(Home(home))
        for ending in self.endings:
            with contextlib.suppress(Exception):
                ending()
        if os.environ.get("KEEP"):
            return say("kept", self.top)
        subprocess.run(["chmod", "-R", "u+rwX", self.top])
        shutil.rmtree(self.top, ignore_errors=True)


def run(main):
    """`main` returns whether Towline did right."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sites, code = Sites(), 2
    try:
        code = 0 if main(sites) else 1
    except NotSetUp as error:
        say("could not be set up:", error)
    except Exception:
        traceback.print_exc()
    finally:
        sites.close()
    say({0: "Towline did right", 1: "the bug shows", 2: "no verdict"}[code])
    sys.exit(code)
