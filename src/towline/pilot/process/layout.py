"""Numbers and structures that are shared with native/image/. Restored processes keep their C, so none may change."""

import signal

from towline.host.layouts import image as native
from towline.host.layouts import packer
from towline.host.native import NATIVE_DIR

LIBRARY = NATIVE_DIR / "libtowline-image.so"
RESTORER = NATIVE_DIR / "towline-restorer"
PAGE_BYTES = native.PAGE_BYTES

RUN_DIR_FD = native.RUN_DIR_FD
RUN_DIR = f"/proc/self/fd/{RUN_DIR_FD}"
SOCKET_NAME = "image.sock"
UNTRACED_DIR = "untraced"  # has a file for each thread that is about to start a program which cannot be traced

PARK_SIGNAL = signal.Signals(native.SIG_PARK)
# The kernel ignores these in a rank. The program gets the last real-time signals in their place, in this order.
SHIELDED = (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM, PARK_SIGNAL)
FIRST_STAND_IN = native.FIRST_STAND_IN
SENDER_IS_FIXED = native.SENDER_IS_FIXED  # in si_errno: the sender's id is already the one that the program knows

# The restorer lives where Linux puts nothing of its own accord. The host's vDSO is moved next to it.
RESTORER_START, SCRATCH_START, VDSO_START, RESTORER_END = (0x2000_0000_0000 + (n << 20) for n in range(4))
USER_SPACE_END = 0x7FFF_FFFF_F000
VDSO_CALLS = ("clock_gettime", "gettimeofday", "time", "getcpu", "clock_getres", "getrandom")

REPORT = packer(  # up to its table of excluded ranges
    native.Report,
    "collect_signals rank resume brk vdso registers_used pending_signals channel excluded_count hidden_fds",
    whole=False,
)
FIRST_THREAD = packer(native.Report, "threads", whole=False)
THREAD = packer(native.Thread, "next is_main frame", whole=False)
RANGE = packer(native.Range, "start length")
MAX_EXCLUDED = native.MAX_EXCLUDED
HANDOVER = packer(native.Handover, "vdso restorer restorer_length")


def program_signal(number: int) -> int:
    return SHIELDED[number - FIRST_STAND_IN] if number >= FIRST_STAND_IN else number


def signal_bit(number: int) -> int:
    return 1 << (number - 1)
