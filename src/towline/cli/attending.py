"""What `towline run` does while its jobs run: it shows their output, and acts on signals as mpiexec would.

A signal never breaks off what is being done. Handlers only queue it, so that the files always come back. The exception
is a second Ctrl-C, for a user who will not wait.
"""

import contextlib
import functools
import queue
import signal
import threading
from collections.abc import Callable, Iterator, Sequence

from towline.cli.common import as_ranges, note, show_live
from towline.client import Client
from towline.embedded import EMBEDDED
from towline.host import supervisor
from towline.protocol.base import JobId, Refusal

_STOPPING = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT, signal.SIGALRM, signal.SIGXCPU)
_PASSED_ON = (signal.SIGUSR1, signal.SIGUSR2)
_WATCH_S = 0.5
_LAST_LINES_S = 5.0  # once the jobs are cancelled, a reader that has stalled is not waited for


class Attendant:
    def __init__(self, client: Client, ids: Sequence[JobId]) -> None:
        self._client, self._ids = client, ids
        self._events: queue.SimpleQueue[int | Callable[[], None]] = queue.SimpleQueue()  # safe inside a handler
        self._interrupted = self._cancelled = self._ended = False
        self._showing = threading.Thread(target=self._show_output, daemon=True)

    @contextlib.contextmanager
    def taking_signals(self) -> Iterator[None]:
        """One that is ignored, as under nohup, stays so."""
        numbers = [number for number in _STOPPING + _PASSED_ON if signal.getsignal(number) != signal.SIG_IGN]
        earlier = {number: signal.signal(number, self._on_signal) for number in numbers}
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
        self._events.put(number)

    def wait(self) -> None:
        """Returns once the jobs have ended."""
        self._showing.start()
        while not self._ended:
            try:
                event = self._events.get(timeout=_WATCH_S)
            except queue.Empty:
                self._require_daemons()
                continue
            if callable(event):
                event()
            elif event in _PASSED_ON:
                self._in_background(functools.partial(self._pass_on, event))
            else:
                self._cancel(signal.Signals(event).name)
        self._showing.join(_LAST_LINES_S)

    def _in_background(self, work: Callable[[], None]) -> None:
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
            self._events.put(self._end)

    def _cancel(self, why: str) -> None:
        def cancel() -> None:
            self._client.cancel(self._ids)
            self._events.put(self._end)

        if not self._cancelled:
            self._cancelled = True
            note(f"{why}: stopping, and bringing the files back as they stand")
            self._in_background(cancel)

    def _pass_on(self, number: int) -> None:
        name = signal.Signals(number).name
        try:
            missed = set(self._ids).difference(self._client.signal(self._ids, number))
        except (ConnectionError, Refusal) as error:
            return note(f"{name} was not passed on: {error}")
        if missed:
            note(f"{name} was not passed on to job{'s' * (len(missed) > 1)} {as_ranges(missed)}: no ranks run")

    def _require_daemons(self) -> None:
        """Nobody else would start an embedded deployment again. Any other may only be restarting."""
        home = self._client.home
        if home.deployment.name == EMBEDDED and not supervisor.running_pid(home):
            raise Refusal("the deployment on this machine has been stopped")
