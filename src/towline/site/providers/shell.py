"""What providers share that run a queue's commands and start pilots from a script."""

import asyncio
import contextlib
import functools
import os
import re
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from towline.host.descriptors import memfd_create
from towline.protocol.base import PilotId
from towline.protocol.providers import BatchSettings, ScriptSettings
from towline.protocol.queue_commands import REAL_QUEUE_VARIABLE
from towline.site.providers.base import QueueError, QueueRefusal, Site

MAX_OUTPUT_BYTES = 64 << 20
_NODE_SCRIPT, BATCH_SCRIPT = ".sh", ".batch"
_BEGINNING_CHARACTERS = 1 << 16
_KEEP_LOGS_S = 7 * 86400
# After an error with these words the request may still have been accepted, so it does not count as refused.
_IN_DOUBT = re.compile(r"timed? ?out|connect|to contact|communicat|socket|temporarily|zero bytes|end of file", re.I)


@dataclass
class Finished:
    program: str
    status: int
    stdout: str
    stderr: str

    @property
    def complaint(self) -> str:
        return " ".join(self.stderr.split())[-500:] or f"{self.program} exited with status {self.status}"

    def check(self) -> str:
        if self.status:
            raise QueueError(self.complaint)
        return self.stdout

    def check_submission(self) -> None:
        """A centre's own filter may give its reason on stdout."""
        words = " ".join(f"{self.stdout} {self.stderr}".split())
        if self.status > 0 and words and not _IN_DOUBT.search(words):
            raise QueueRefusal(words[-500:])
        self.check()


async def run(command: list[str], env: Mapping[str, str], stdin: str = "") -> Finished:
    """Cancelling this kills the command and whatever it has started.

    Its streams are files, because a helper that it leaves behind, as qsub does, would hold a pipe open.
    """
    env = {**env, REAL_QUEUE_VARIABLE: "1"}
    with contextlib.ExitStack() as stack:
        given, out, err = (stack.enter_context(open(memfd_create("stream"), "w+b")) for _ in range(3))
        given.write(stdin.encode())
        given.seek(0)
        try:
            process = subprocess.Popen(command, stdin=given, stdout=out, stderr=err, env=env, start_new_session=True)
        except FileNotFoundError:
            raise QueueError(f"{command[0]} is not on the agent's PATH") from None
        try:
            while (status := process.poll()) is None:
                if os.fstat(out.fileno()).st_size + os.fstat(err.fileno()).st_size > MAX_OUTPUT_BYTES:
                    raise QueueError(f"{command[0]} printed more than {MAX_OUTPUT_BYTES >> 20} MiB")
                await asyncio.sleep(0.01)
        finally:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)
                await asyncio.to_thread(process.wait)
        texts = (os.pread(file.fileno(), MAX_OUTPUT_BYTES, 0).decode(errors="replace") for file in (out, err))
        return Finished(command[0], status, *texts)


def setup_lines(settings: ScriptSettings) -> str:
    """A login profile may have reset the PATH on which the provider's `env` finds the queue's commands."""
    path = settings.env.get("PATH") if isinstance(settings, BatchSettings) else None
    checked = _checked("\n".join(settings.setup))
    return "\n".join([*([f'PATH={shlex.quote(path)}:"$PATH"'] if path else []), "set -e", *checked, "set +e"])


@functools.cache
def _checked(setup: str) -> list[str]:
    """Follows each command by a test of its status, since `set -e` overlooks `a && b` when `a` fails.

    A command may take several lines, and only bash can tell where it ends.
    """
    lines, command = [], ""
    for line in setup.split("\n") if setup else ():
        lines.append(line)
        command += f"{line}\n"
        parsed = subprocess.run(["/bin/bash", "-n"], input=f"{{ :\n{command}}}".encode(), capture_output=True, env={})
        if parsed.returncode == 0:
            complaint = shlex.quote(f"this set-up line failed: {command.strip()[:100]}")
            lines.append(f"[ $? = 0 ] || {{ echo {complaint} >&2; exit 1; }}")
            command = ""
    return lines


def proxy_line(site: Site, settings: ScriptSettings, pilot: PilotId, node_word: str, home: str | None = None) -> str:
    """The shell command for one node. `node_word` expands to its index."""
    words = shlex.join([settings.python or sys.executable, *site.proxy_arguments(pilot, home)])
    return f"{words} {node_word}" + (f' --listen "{settings.listen}"' if settings.listen else "")


def node_script(site: Site, settings: ScriptSettings, pilot: PilotId) -> str:
    """A script to run on each node, with the node's index as its argument."""
    line = proxy_line(site, settings, pilot, '"$towline_node"')
    return f"#!/bin/bash -l\ntowline_node=$1; shift\n{setup_lines(settings)}\nexec {line}\n"


def batch_script(site: Site, start_nodes: str, setup: str = "") -> str:
    """`start_nodes` starts the proxies in the background.

    The queue signals this script and its launcher too. If the script ended then, the proxies would lose their grace.
    """
    return f"""#!/bin/bash -l
{setup}
trap : USR1
trap 'sleep {site.config.kill_after_term_s}' TERM
{start_nodes}
while [ -n "$(jobs -pr)" ]; do wait; done
"""


def launcher_script(site: Site, launcher: str, setup: str) -> str:
    """Like `batch_script`, for one launcher that succeeds only once all proxies have ended.

    Nobody then needs the rest of the grace, for which a successor would have to wait.
    """
    return f"""#!/bin/bash -l
{setup}
towline_grace_s=0
trap : USR1
trap towline_grace_s={site.config.kill_after_term_s} TERM
{launcher} || sleep $towline_grace_s
"""


class PilotFiles:
    """Each pilot's script and output, where the agent and the compute nodes both see them. They are kept a week."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self.directory = site.home.path / "logs" / f"pilots-{site.name}"
        self._pruned_at_s = 0.0

    def log(self, pilot: PilotId) -> Path:
        return self.directory / f"{self._site.queue_name(pilot)}.log"

    def prepare(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        if abs(time.time() - self._pruned_at_s) > _KEEP_LOGS_S / 7:
            self._pruned_at_s = time.time()
            for file in self.directory.glob("*.log"):
                with contextlib.suppress(OSError):
                    if time.time() - file.stat().st_mtime > _KEEP_LOGS_S:
                        file.unlink()

    def write_script(self, pilot: PilotId, text: str, suffix: str = _NODE_SCRIPT) -> Path:
        self.prepare()
        script = self.log(pilot).with_suffix(suffix)
        script.write_text(text)
        script.chmod(0o700)
        return script

    def remove_script(self, pilot: PilotId) -> None:
        for suffix in (_NODE_SCRIPT, BATCH_SCRIPT):
            self.log(pilot).with_suffix(suffix).unlink(missing_ok=True)

    def has_log(self, pilot: PilotId) -> bool:
        return self.log(pilot).exists()

    def beginning(self, pilot: PilotId) -> str:
        try:
            with self.log(pilot).open(errors="replace") as file:
                return file.read(_BEGINNING_CHARACTERS)
        except OSError:
            return ""

    def last_words(self, pilot: PilotId) -> str:
        """The end of the pilot's output, which says why a pilot ended as soon as it started."""
        try:
            with self.log(pilot).open("rb") as file:
                file.seek(max(0, os.fstat(file.fileno()).st_size - 400))
                return f"{self.log(pilot)} ends: {' '.join(file.read(400).decode(errors='replace').split())}"
        except OSError:
            return f"it left no {self.log(pilot)}; do the compute nodes see that directory?"


def parse_clock_s(text: str) -> float | None:
    """`[[days-]hours:]minutes:seconds`, or None for a word such as UNLIMITED."""
    if not (match := re.fullmatch(r"(?:(?:(\d{1,6})-)?(\d{1,6}):)?(\d{1,6}):(\d\d)", text)):
        return None
    return float(sum(int(part or 0) * unit for part, unit in zip(match.groups(), (86400, 3600, 60, 1), strict=True)))


def parse_count(text: str) -> int | None:
    return int(text) if re.fullmatch(r"[1-9][0-9]{0,5}", text) else None


def option(options: list[str], letter: str, name: str = "") -> str | None:
    """The value of the last `-letter` or `--name` among a queue command's options."""
    found = re.findall(rf"(?:^| )(?:--{name}[= ]|-{letter} ?)(\S+)", " ".join(options))
    return found[-1] if found else None
