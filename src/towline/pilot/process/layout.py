"""Numbers and structures that are shared with native/image/. Restored processes keep their C, so none may change."""

import signal
import struct

from towline.host.native import NATIVE_DIR

LIBRARY = NATIVE_DIR / "libtowline-image.so"
RESTORER = NATIVE_DIR / "towline-restorer"
PAGE_BYTES = 4096

RUN_DIR_FD = 1023
RUN_DIR = f"/proc/self/fd/{RUN_DIR_FD}"
SOCKET_NAME = "image.sock"
UNTRACED_DIR = "untraced"  # has a file for each thread that is about to start a program which cannot be traced

PARK_SIGNAL = signal.SIGURG
# The kernel ignores these in a rank. The program gets the last real-time signals in their place, in this order.
SHIELDED = (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM, PARK_SIGNAL)
FIRST_STAND_IN = signal.NSIG - len(SHIELDED)
SENDER_IS_FIXED = 0x546F776C  # in si_errno: the sender's id is already the one that the program knows

# The restorer lives where Linux puts nothing of its own accord. The host's vDSO is moved next to it.
RESTORER_START, SCRATCH_START, VDSO_START, RESTORER_END = (0x2000_0000_0000 + (n << 20) for n in range(4))
USER_SPACE_END = 0x7FFF_FFFF_F000
VDSO_CALLS = ("clock_gettime", "gettimeofday", "time", "getcpu", "clock_getres", "getrandom")

REPORT = struct.Struct("24x9q8192s")  # struct report, up to its table of excluded ranges
FIRST_THREAD = struct.Struct("16xQ")  # likewise
THREAD = struct.Struct("Q12xiQ")  # of struct thread: the next one, whether it is the main one, and its signal's frame
RANGE = struct.Struct("2q")
MAX_EXCLUDED = 2048
HANDOVER = struct.Struct(f"{len(VDSO_CALLS) + 2}q")


def program_signal(number: int) -> int:
    return SHIELDED[number - FIRST_STAND_IN] if number >= FIRST_STAND_IN else number


def signal_bit(number: int) -> int:
    return 1 << (number - 1)
