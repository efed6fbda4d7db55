"""Keeps the work of `towline run` until all of it has been delivered.

With no deployment, the temporary one holds the only copy. So it is marked to stay before the job is submitted, and is
let go in one place. However else `run` ends, even by SIGKILL, the work stays, and the user is told how to get at it.
"""

import contextlib
import shlex
import subprocess
import sys
from collections.abc import Iterator, Sequence

from towline.cli.common import as_ranges, note
from towline.client import Client
from towline.host.home import Home
from towline.host.supervisor import keep_marker
from towline.protocol.base import JobId, Refusal

# A line on its stdin dismisses it. A queue's SIGTERM goes to every process, and its SIGKILL may follow.
_STAND_IN = 'trap "" TERM; read -r _ || { "$@"; printf "towline: %s\\n" "$0" >&2; }'


class Custody:
    def __init__(self, home: Home, lifeline: int | None) -> None:
        """`lifeline` is a descriptor for a temporary deployment, whose daemons run while some process has it open."""
        self._home, self._lifeline = home, lifeline
        self._command = f"TOWLINE_HOME={shlex.quote(str(home.path))} towline"

    @contextlib.contextmanager
    def submitting(self) -> Iterator[None]:
        if self._lifeline is not None:
            keep_marker(self._home).touch()
        try:
            yield
        except BaseException:
            self._let_go()
            raise

    @contextlib.contextmanager
    def running(self, ids: Sequence[JobId]) -> Iterator[None]:
        try:
            with self._stand_in(ids):
                yield
        except BaseException as error:
            if kept := self._still_kept(ids, error):
                note(f"the job is kept, and may not have ended. To end it: {self._command} cancel {as_ranges(kept)}")
                note(self._how_to_fetch(kept))
            raise

    @contextlib.contextmanager
    def delivering(self, ids: Sequence[JobId], *, output_was_shown: bool) -> Iterator[None]:
        """The block writes the results."""
        try:
            yield
        except BaseException as error:
            if kept := self._still_kept(ids, error):
                note(self._how_to_fetch(kept))
            raise
        if output_was_shown:
            self._let_go()
        else:
            job = ids[0] if len(ids) == 1 else f"ID, for each of {as_ranges(ids)}"
            note(f"the program's output was not all shown, but it is kept: {self._command} logs {job}")

    def _still_kept(self, ids: Sequence[JobId], error: BaseException) -> Sequence[JobId]:
        """It tells of the others."""
        if not (isinstance(error, Refusal) and error.code == "unknown_job"):
            return ids
        with Client(self._home.path) as client:
            kept = [job.id for job in client.jobs(ids, missing_ok=True)]
        if removed := set(ids).difference(kept):
            note(f"job {as_ranges(removed)} has been removed, with any results that had not come back")
        return kept

    def _let_go(self) -> None:
        if self._lifeline is not None:
            keep_marker(self._home).unlink()

    def _how_to_fetch(self, ids: Sequence[JobId]) -> str:
        return f"the results were not all written, but they are kept: {self._command} fetch {as_ranges(ids)} DIR"

    @contextlib.contextmanager
    def _stand_in(self, ids: Sequence[JobId]) -> Iterator[None]:
        """If this process is killed or leaves at once, a cancel saves the files before the temporary daemons end."""
        if self._lifeline is None:
            yield
            return
        cancel = ["env", f"TOWLINE_HOME={self._home.path}", sys.executable, "-P", "-m", "towline", "cancel"]
        stand_in = subprocess.Popen(
            ["/bin/sh", "-c", _STAND_IN, self._how_to_fetch(ids), *cancel, as_ranges(ids)],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            pass_fds=[self._lifeline],
            start_new_session=True,
        )
        try:
            yield
        except KeyboardInterrupt:
            assert stand_in.stdin
            stand_in.stdin.close()
            raise
        except BaseException:  # a cancel would wait for a disk that is full
            stand_in.communicate(b"\n")
            raise
        stand_in.communicate(b"\n")
