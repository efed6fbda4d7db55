"""The lab's own process. It is the first of its PID namespace, so when it ends the kernel ends all the rest."""

import argparse
import asyncio
import functools
import logging
import math
import os
import secrets
import shutil
import signal
import subprocess
import sys
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import assert_never

import msgspec

from towline.host.daemon import raise_file_limit
from towline.host.home import Home
from towline.host.log import log_to_stderr
from towline.host.services import services
from towline.lab import control, linux
from towline.lab.daemons import Daemon
from towline.lab.faults import Faults
from towline.lab.layout import Files, Plan
from towline.lab.machines import Machine, Machines, processes_of
from towline.lab.queue import Queue
from towline.lab.record import Recorder
from towline.net import sockets
from towline.protocol.base import Refusal
from towline.protocol.lab import QueueRequest

log = logging.getLogger("towline.lab")


class Supervisor:
    def __init__(self, home: Home, plan: Plan) -> None:
        self._home, self._trace, self._files = home, plan.trace, Files(home.path)
        self._prepare_files()
        self._record = Recorder(self._files.events)
        self._machines = Machines(home, plan)
        for line in self._machines.wan.delay_lines:
            self._machines.watch(line, lambda status: sys.exit(f"towline: a delay line ended with status {status}"))
        self._queues = {
            site.name: Queue(site, plan.trace.seed, self._machines, self._record) for site in plan.trace.sites
        }
        self._daemons: dict[str, Daemon] = {}
        for service in services(home.deployment):
            if service.kind in plan.options.start:
                share = plan.trace.site(service.site).storage_bytes_s / plan.options.stores
                self._daemons[service.name] = Daemon(
                    service, self._machines, self._record, share if service.kind == "store" else None
                )
        self._faults = Faults(self._machines, self._daemons, self._queues, self._record, plan.trace.seed)
        self._visited: dict[tuple[str, str], Machine] = {}
        self._doorways: dict[tuple[str, str, bool], control.Doorway] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._servers: list[asyncio.Server] = []

    def _prepare_files(self) -> None:
        files = self._files
        shutil.rmtree(files.scratch, ignore_errors=True)
        for site in self._trace.sites:
            name = site.name
            for directory in (files.queue(name), files.doors(name), files.entry(name).parent):
                directory.mkdir(parents=True, exist_ok=True)
            files.open_entry(name)

    async def start(self) -> None:
        for name, queue in self._queues.items():
            sock = sockets.bind(f"unix:{self._files.queue(name)}/socket", self._home.path)
            serve = functools.partial(_serve_line, functools.partial(_ask_queue, queue))
            self._servers.append(await asyncio.start_server(serve, sock=sock))
        for daemon in self._daemons.values():
            daemon.start()
        for pilot in self._trace.initial_pilots:
            self._queues[pilot.site].prepare(pilot.nodes)

    async def answer(self, line: bytes) -> control.Reply:
        try:
            body = await self._obey(msgspec.json.decode(line, type=control.Request))
        except (Refusal, msgspec.DecodeError, UnicodeError) as error:
            return control.Reply(error=str(error))
        return control.Reply(body=msgspec.Raw(msgspec.json.encode(body)))

    async def _obey(self, request: control.Request) -> object:
        match request:
            case control.Strike():
                return await self._faults.strike(request)
            case control.Heal():
                self._faults.heal()
            case control.Begin():
                self._begin(request.members)
            case control.Look():
                return self._look()
            case control.Enter():
                return self._enter(request)
            case _:
                assert_never(request)
        return None

    def _begin(self, members: bool) -> None:
        record, trace = self._record, self._trace
        record.begin()
        mark = secrets.token_hex(2)  # a home can be brought up again, and a pilot's name is never reused
        for index, pilot in enumerate(trace.initial_pilots):
            start = self._queues[pilot.site].start_initial
            record.at(pilot.start_s, functools.partial(start, f"initial-{mark}-{index}", index, pilot))
        for site in trace.sites:
            for burst in site.preemption.bursts:
                record.at(burst.at_s, functools.partial(self._queues[site.name].burst, burst))
        for fault in trace.faults:
            record.at(fault.at_s, functools.partial(self._spawn, functools.partial(self._faults.from_trace, fault)))
        if members:
            users = [sys.executable, "-P", "-m", "towline.lab.members", "--home", str(self._home.path)]
            self._machines.watch(subprocess.Popen([*users, "--began", repr(record.began_s)]))

    def _spawn(self, work: Callable[[], Coroutine[None, None, None]]) -> None:
        task = asyncio.create_task(work())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _look(self) -> control.LabState:
        now_s = self._record.now_s
        pilots = [
            control.LabPilot(
                id=pilot.request.id,
                site=name,
                state=pilot.state,
                nodes=pilot.request.nodes,
                ends_in_s=pilot.deadline_s - now_s if math.isfinite(pilot.deadline_s) else None,
                ending=pilot.ending,
                processes=len(processes_of(pilot.machines)) if pilot.proxies else 0,
            )
            for name, queue in self._queues.items()
            for pilot in queue.pilots
        ]
        daemons = [
            control.LabDaemon(name=name, listens=daemon.listens, unexpected_exits=daemon.unexpected_exits)
            for name, daemon in self._daemons.items()
        ]
        faults = [holding.text for holding in self._faults.holding]
        return control.LabState(now_s=now_s, pilots=pilots, daemons=daemons, faults=faults)

    def _enter(self, request: control.Enter) -> control.Doorway:
        key = (request.site, request.machine, request.confined)
        if key not in self._doorways:
            machine = self._machine_to_visit(request.site, request.machine)
            shown: dict[Path, Path] | None = {} if request.confined else None
            pid = self._machines.run(machine, ["sleep", "infinity"], shown, on_exit=lambda _: self._doorways.pop(key))
            self._doorways[key] = control.Doorway(pid=pid, address=machine.port.address)
        return self._doorways[key]

    def _machine_to_visit(self, site: str, name: str) -> Machine:
        if site not in self._queues:
            raise Refusal(f"there is no site {site!r}; the sites are {', '.join(self._queues)}")
        if name in self._machines.by_name:
            return self._machines.by_name[name]
        if (site, name) not in self._visited:
            if name == "login":
                address = self._machines.wan.addresses[site].login
                self._visited[site, name] = self._machines.add(site, f"login-{site}", address)
            elif name.startswith("node"):
                self._visited[site, name] = self._queues[site].take_machine()
            else:
                raise Refusal(f"there is no machine {name!r}: name login, node, or one of {', '.join(self._daemons)}")
        return self._visited[site, name]


async def _ask_queue(queue: Queue, line: bytes) -> object:
    return queue.answer(msgspec.json.decode(line, type=QueueRequest))


async def _serve_line(
    answer: Callable[[bytes], Awaitable[object]], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    try:
        if line := await reader.readline():
            writer.write(msgspec.json.encode(await answer(line)) + b"\n")
    except ConnectionError:
        pass
    except Exception:
        log.exception("a request failed")
    finally:
        writer.close()


async def supervise(home: Home, owner_fd: int | None) -> None:
    loop, files, stop = asyncio.get_running_loop(), Files(home.path), asyncio.Event()
    loop.add_signal_handler(signal.SIGTERM, stop.set)
    if owner_fd is not None:
        loop.add_reader(owner_fd, stop.set)
    sock = sockets.bind(files.control_address, home.path)  # first, so that `down` can find a lab that is starting
    linux.mount("proc", Path("/proc"))
    supervisor = Supervisor(home, msgspec.json.decode(files.plan.read_bytes(), type=Plan))
    await supervisor.start()
    server = await asyncio.start_server(functools.partial(_serve_line, supervisor.answer), sock=sock)
    await stop.wait()
    server.close()


def main() -> None:
    parser = argparse.ArgumentParser(description="Started by `towline lab up`, inside new namespaces.")
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--owner-fd", type=int, help="end when this descriptor becomes readable")
    args = parser.parse_args()
    if os.getpid() != 1:  # elsewhere it would mount over, and signal, what is not its own
        parser.error("use `towline lab up`")
    for signum in (signal.SIGINT, signal.SIGQUIT):  # the shell that started it in the background ignored these
        signal.signal(signum, signal.SIG_DFL)
    log_to_stderr()
    raise_file_limit()
    try:
        asyncio.run(supervise(Home(args.home), args.owner_fd))
    except (Refusal, OSError) as error:
        sys.exit(f"towline: {error}")


if __name__ == "__main__":
    main()
