"""What `towline run` does while its jobs run: it shows their output and files, and acts on signals as mpiexec would.

A signal never interrupts the work in progress: handlers only queue it, so that the job's files are always brought back.
The exception is a second Ctrl-C, for a user who will not wait.
"""

import contextlib
import functools
import math
import queue
import shutil
import signal
import sys
import tempfile
import threading
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

import msgspec

from towline.cli.common import as_ranges, note, show_live
from towline.cli.late_inputs import LateInputs
from towline.client import Client
from towline.client.chains import cancel_chains
from towline.client.following import Following
from towline.client.session import default_home
from towline.host import supervisor
from towline.host.clock import now_s
from towline.host.home import Home
from towline.protocol.base import JobId, Refusal
from towline.protocol.deployment import EMBEDDED
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.waits import lacks_room

_STOPPING = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT, signal.SIGALRM, signal.SIGXCPU)
_PASSED_ON = (signal.SIGUSR1, signal.SIGUSR2)
_WATCH_S = 0.5
_TELL_AFTER_S = 5.0  # a shorter wait needs no explanation
_FULL_BELOW_BYTES = 1 << 20
_FULL_LIMIT_S = 20.0
_LAST_LINES_S = 5.0  # once the jobs are cancelled, a reader that has stalled is not waited for


def _heeded(numbers: tuple[signal.Signals, ...]) -> list[signal.Signals]:
    """A signal that is already ignored, as under nohup, stays ignored."""
    return [number for number in numbers if signal.getsignal(number) != signal.SIG_IGN]


def interrupt_on_signals() -> None:
    """Until there are jobs to attend, every signal that stops `run` acts as Ctrl-C, which withdraws the submission."""
    for number in _heeded(_STOPPING):
        signal.signal(number, signal.default_int_handler)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOPPING)
    with contextlib.suppress(OSError):  # whatever needs the directory reports that there is none
        tempfile.gettempdir()  # its first call writes a file to try the directory, which an interrupt would leave
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)


class Signals:
    """What `run` has been told. It holds for all the jobs of a chain, which are attended a few at a time."""

    def __init__(self) -> None:
        self.events: queue.SimpleQueue[int | Callable[[], None]] = queue.SimpleQueue()  # safe inside a handler
        self.is_stopping = self._interrupted = False

    @contextlib.contextmanager
    def taking(self) -> Iterator[None]:
        earlier = {number: signal.signal(number, self._on_signal) for number in _heeded(_STOPPING + _PASSED_ON)}
        try:
            yield
        finally:
            for number, handler in earlier.items():
                signal.signal(number, handler)

    def _on_signal(self, number: int, _: object) -> None:
        if number == signal.SIGINT:
            if self._interrupted:
                raise KeyboardInterrupt
            self._interrupted = True
        self.events.put(number)


class Attendant:
    def __init__(self, client: Client, inputs: Mapping[JobId, Path], following: Following, signals: Signals) -> None:
        """`inputs` has each job's input directory."""
        self._client, self._ids, self._inputs = client, list(inputs), inputs
        self._signals, self._events = signals, signals.events
        self._cancelled = self._ended = self._shown = False
        self._jobs: list[JobStatus] = []
        # For each job that reports why it waits: its state, and since when.
        self._waits: dict[JobId, tuple[str, float]] = {}
        self._told: dict[str, float] = {}  # when each state was last explained
        self._full_since_s: float | None = None
        home = None if client.home.path == Home(default_home()).path else client.home.path
        self._late_inputs = LateInputs(inputs, home, following.directories.values())
        self._following, self._has_followed = following, threading.Event()
        self._showing = threading.Thread(target=self._show_output, daemon=True)

    def wait(self) -> tuple[list[JobStatus], bool]:
        """Returns the jobs once they have ended, and whether all their output has been shown."""
        if self._signals.is_stopping:
            self._cancel_all()
        self._showing.start()
        self._in_background(self._watch_jobs)
        self._in_background(self._show_files)
        while not (self._ended and (self._shown or self._cancelled)):
            try:
                event = self._events.get(timeout=_WATCH_S)
            except queue.Empty:
                self._explain_waits()
                self._late_inputs.look(self._jobs)
                if self._client.home.deployment.name == EMBEDDED:
                    self._require_daemons()
                    self._require_room()
                continue
            if callable(event):
                event()
            elif event in _PASSED_ON:
                self._in_background(functools.partial(self._pass_on, event))
            else:
                self._cancel(signal.Signals(event).name)
        self._showing.join(_LAST_LINES_S)
        self._tell_missed_signals()
        return self._jobs, self._shown

    def _in_background(self, work: Callable[[], object]) -> None:
        def run() -> None:
            try:
                work()
            except BaseException as error:
                self._raise_in_wait(error)

        threading.Thread(target=run, daemon=True).start()

    def _raise_in_wait(self, error: BaseException) -> None:
        def fail() -> None:
            raise error

        self._events.put(fail)

    def _end(self) -> None:
        self._ended = True

    def _show_output(self) -> None:
        try:
            show_live(self._client.follow(self._ids), stdout=True, stderr_to="stderr")
        except BaseException as error:
            if isinstance(error, OSError) and error.errno is not None:  # our own stdout or stderr
                why = f"the output cannot be shown ({error.strerror})"
                self._events.put(lambda: self._cancel(why))
            else:
                self._raise_in_wait(error)
        else:
            self._shown = True
            self._events.put(lambda: None)  # wakes `wait`

    def _cancel(self, why: str) -> None:
        if not self._cancelled:
            note(f"{why}: stopping, and bringing the files back as they stand")
            self._cancel_all()

    def _cancel_all(self) -> None:
        self._cancelled = self._signals.is_stopping = True
        self._in_background(lambda: cancel_chains(self._client, self._ids))

    def _pass_on(self, number: int) -> None:
        name = signal.Signals(number).name
        try:
            missed = set(self._ids).difference(self._client.signal(self._ids, number))
        except (ConnectionError, Refusal) as error:
            return note(f"{name} was not passed on: {error}")
        if missed:
            note(f"{name} was not passed on to job{'s' * (len(missed) > 1)} {as_ranges(missed)}: no ranks run")

    def _tell_missed_signals(self) -> None:
        missed = [(event, job.id) for job in self._jobs for event in job.events if event.signal and event.problem]
        for what, problem in dict.fromkeys((event.what, event.problem) for event, _ in missed):
            ids = {job for event, job in missed if (event.what, event.problem) == (what, problem)}
            note(f"{what} was not passed on to job{'s' * (len(ids) > 1)} {as_ranges(ids)}: {problem}")

    def _show_files(self) -> None:
        self._client.show_checkpoints(self._following)
        self._has_followed.set()

    def _watch_jobs(self) -> None:
        for jobs in self._client.watch(self._ids):
            self._jobs = jobs
        self._has_followed.wait()
        self._events.put(self._end)

    def _explain_waits(self) -> None:
        """Explains each wait once. Members of an array that begin to wait within a minute get one line together."""
        waits = {job.id: job for job in self._jobs if job.reason and job.state not in ENDED}
        self._waits = {id: wait for id, wait in self._waits.items() if id in waits and waits[id].state == wait[0]}
        for job in waits.values():
            state, since_s = self._waits.setdefault(job.id, (job.state, now_s()))
            if now_s() > since_s + _TELL_AFTER_S:
                self._waits[job.id] = state, math.inf
                if now_s() > self._told.get(state, -math.inf) + 60:
                    self._told[state] = now_s()
                    note(f"job {job.id} is {state}: {job.reason}")

    def _require_room(self) -> None:
        """Gives up if an embedded deployment's only disk stays full, unless a person at a terminal can make room."""
        path = self._client.home.path
        store_is_full = any(job.state == "paused" and lacks_room(job.cause) for job in self._jobs)
        if not store_is_full and shutil.disk_usage(path).free >= _FULL_BELOW_BYTES:
            self._full_since_s = None
        elif self._full_since_s is None:
            self._full_since_s = now_s()
            note(f"the disk of {path} is full, so the job cannot go on until there is room")
        elif now_s() > self._full_since_s + _FULL_LIMIT_S and not sys.stderr.isatty():
            self._rescue_files()
            variable = "TOWLINE_HOME" if path == Home(default_home()).path else "TMPDIR"
            raise Refusal(
                f"the disk of {path} is full. It needs room for the job's files twice: set {variable} to a larger one"
            )

    def _rescue_files(self) -> None:
        """Saves the files in a new folder, so that nothing of the user's is overwritten."""
        # A job can fill the disk before the coordinator has recorded that it runs.
        jobs = (msgspec.structs.replace(job, lead=job.lead or job.starting_lead) for job in self._jobs)
        for job in (job for job in jobs if job.lead):
            try:
                folder = Path(tempfile.mkdtemp(prefix=f"rescued-{job.id}-", dir=self._inputs[job.id]))
                self._client.rescue(job, self._inputs[job.id], folder)
                note(f"what job {job.id} has written is in {folder}")
            except (OSError, Refusal) as error:
                note(f"the files of job {job.id} could not all be rescued: {error}")

    def _require_daemons(self) -> None:
        """Gives up if an embedded deployment has stopped, since nobody will restart it."""
        if not supervisor.running_pid(self._client.home):
            raise Refusal("the deployment on this machine has been stopped")
