"""Whose fault it is when a process ends badly: the program's, or its pilot's."""

import re
import signal
from dataclasses import dataclass

from towline.protocol.causes import Failure, NodeFault, NodeUnavailable
from towline.protocol.jobs import STDERR_ENDS

TERMINAL_CODE = re.compile(r"\x1b\[[0-?]*[ -/]*[@-~]")

_FROM_OUTSIDE = {signal.SIGKILL, signal.SIGTERM, signal.SIGUSR1, signal.SIGINT, signal.SIGHUP}


@dataclass(frozen=True)
class Ending:
    who: str  # such as "rank 3"
    rank: int
    status: int  # an exit status, or minus a signal
    abort_code: int | None = None
    unfinished: str | None = None  # how it left MPI, if it did not finalize
    lowered_limits: tuple[str, ...] = ()  # the node's hard limits that are below the submitter's, as commands
    is_own_kill: bool = False  # a process of its own step has sent it SIGKILL
    crash: str = ""  # where it, or a process whose end it has passed on, met the fault

    @property
    def clean(self) -> bool:
        return self.status == 0 and self.abort_code is None and self.unfinished is None

    @property
    def shell_status(self) -> int:
        """A shell that wraps the program passes a signal on in this form."""
        return 128 - self.status if self.status < 0 else self.status

    @property
    def grace_s(self) -> float:
        """A queue signals a pilot's processes one by one, so a rank may hear of the end before its proxy does."""
        return 1.0 if self.shell_status - 128 in _FROM_OUTSIDE else 0.1

    def __str__(self) -> str:
        if self.abort_code is not None:
            return f"{self.who} called MPI_Abort with status {self.abort_code}"
        if self.status < 0:
            return f"{self.who} was killed by signal {-self.status} ({signal.strsignal(-self.status)})"
        if self.status == 0:
            return f"{self.who} exited with status 0, but {self.unfinished}"
        return f"{self.who} exited with status {self.status}"


@dataclass(frozen=True)
class Loss:
    reason: str
    cause: type[NodeUnavailable | NodeFault]


def with_stderr(text: str, stderr: str) -> str:
    plain = TERMINAL_CODE.sub("", stderr)
    return f"{text}{STDERR_ENDS}\n{plain}" if plain.strip() else text


def judge(ending: Ending, *, warned: bool, oom_killed: bool, stderr: str) -> Failure | Loss:
    """`warned`: the queue has signalled this node. `oom_killed`: the kernel has just killed a process here."""
    killed = ending.status == -signal.SIGKILL and not ending.is_own_kill
    text = str(ending)
    if oom_killed and ending.shell_status == 128 + signal.SIGKILL:
        text = f"{ending.who} ran out of memory and was killed by the kernel"
    elif warned:
        # If the program itself failed, it will fail again on the next pilot, so blaming this one costs only time.
        return Loss(f"{text} while its pilot was ending", NodeUnavailable)
    elif killed:
        return Loss(text, NodeFault)
    if ending.crash:
        text += f": {ending.crash}"
    if ending.lowered_limits:
        text += f" (its node allows less than the submitter had: {', '.join(ending.lowered_limits)})"
    status = ending.shell_status if ending.abort_code is None else ending.abort_code % 256
    return Failure(text=with_stderr(text, stderr), exit_status=status or 1, is_abort=ending.abort_code is not None)
