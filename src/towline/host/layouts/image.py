"""Written by scripts/generate_layouts.py from native/, which explains each name. Do not edit."""

import ctypes

JOB_DIR_FD = 800
SHIM_KEEPS_LINK = 1
SHIM_READS = 2
SHIM_MARK = 23766456754335333
SIG_PARK = 23
RUN_DIR_FD = 1023
MAX_EXCLUDED = 2048
OP_SHOW_FD = -8
OP_COPY = -7
OP_FORK = -6
OP_MOVE_CHANNEL = -5
OP_TAKE_FD = -4
OP_CALL = -3
OP_RECEIVE = -2
OP_SEND = -1
SENDER_IS_FIXED = 1416591212
FIRST_STAND_IN = 58
CLOCKS = 10
MAX_VDSO_PARTS = 4
HOST_PID_BITS = 22
NOBODY = 4194304
DATA_BYTES = 65536
OPEN_FILE = -1
WAIT = 0
WRITE = 1
OPEN = 2
EXIT = 3
READ = 4
PAGE_BYTES = 4096
KEY_BYTES = 4288
MAX_SLOTS = 4096
NOT_STORED = -1
WITH_SSE2 = 0
WITH_AVX2 = 1
WITH_AVX512 = 2


class NodePage(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("lease_until_ns", ctypes.c_int64),
        ("level", ctypes.c_int64),
        ("sets_masks_unseen", ctypes.c_int64),
        ("_padding_24", ctypes.c_uint8 * 40),
    ]


class Range(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("start", ctypes.c_int64),
        ("length", ctypes.c_int64),
    ]


class Report(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("scratch", ctypes.c_int64 * 2),
        ("threads", ctypes.c_uint64),
        ("collect_signals", ctypes.c_int64),
        ("rank", ctypes.c_int64),
        ("resume", ctypes.c_int64),
        ("brk", ctypes.c_int64),
        ("vdso", ctypes.c_int64),
        ("registers_used", ctypes.c_int64),
        ("pending_signals", ctypes.c_int64),
        ("channel", ctypes.c_int64),
        ("excluded_count", ctypes.c_int64),
        ("hidden_fds", ctypes.c_uint8 * 8192),
        ("excluded", Range * 2048),
    ]


class Handover(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("vdso", ctypes.c_int64 * 6),
        ("restorer", ctypes.c_int64),
        ("restorer_length", ctypes.c_int64),
    ]


class CallShape(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("kind", ctypes.c_int32),
        ("at", ctypes.c_int32),
        ("remainder_at", ctypes.c_int32),
    ]


class InterruptedCall(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("argument", ctypes.c_int64 * 6),
        ("return_address", ctypes.c_int64),
        ("rbx", ctypes.c_int64),
        ("done_bytes", ctypes.c_int64),
        ("last_result", ctypes.c_int64),
        ("number", ctypes.c_int64),
        ("shape", CallShape),
        ("_padding_100", ctypes.c_uint8 * 4),
        ("end_ns", ctypes.c_int64),
        ("offset_ns", ctypes.c_int64),
        ("hides_number", ctypes.c_int32),
        ("_padding_124", ctypes.c_uint8 * 4),
    ]


class ThreadSettings(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("name", ctypes.c_uint8 * 16),
        ("parent_death_signal", ctypes.c_int32),
        ("personality", ctypes.c_int32),
        ("nice", ctypes.c_int32),
        ("policy", ctypes.c_int32),
        ("gs", ctypes.c_int64),
        ("timer_slack_ns", ctypes.c_int64),
    ]


class Timeval(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("tv_sec", ctypes.c_int64),
        ("tv_usec", ctypes.c_int64),
    ]


class Rusage(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("ru_utime", Timeval),
        ("ru_stime", Timeval),
        ("ru_maxrss", ctypes.c_int64),
        ("ru_ixrss", ctypes.c_int64),
        ("ru_idrss", ctypes.c_int64),
        ("ru_isrss", ctypes.c_int64),
        ("ru_minflt", ctypes.c_int64),
        ("ru_majflt", ctypes.c_int64),
        ("ru_nswap", ctypes.c_int64),
        ("ru_inblock", ctypes.c_int64),
        ("ru_oublock", ctypes.c_int64),
        ("ru_msgsnd", ctypes.c_int64),
        ("ru_msgrcv", ctypes.c_int64),
        ("ru_nsignals", ctypes.c_int64),
        ("ru_nvcsw", ctypes.c_int64),
        ("ru_nivcsw", ctypes.c_int64),
    ]


class ThreadClocks(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("cpu_ns", ctypes.c_int64),
        ("usage", Rusage),
    ]


class Thread(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("next", ctypes.c_uint64),
        ("order", ctypes.c_int32),
        ("tid", ctypes.c_int32),
        ("program_tid", ctypes.c_int32),
        ("is_main", ctypes.c_int32),
        ("frame", ctypes.c_uint64),
        ("call", InterruptedCall),
        ("fs", ctypes.c_int64),
        ("robust_list", ctypes.c_int64),
        ("robust_length", ctypes.c_int64),
        ("cached_tid", ctypes.c_uint64),
        ("settings", ThreadSettings),
        ("clocks", ThreadClocks),
        ("pending", ctypes.c_uint64),
        ("pending_count", ctypes.c_int64),
    ]


class Op(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("number", ctypes.c_int64),
        ("arg", ctypes.c_int64 * 6),
        ("wants_reply", ctypes.c_int64),
    ]


class RankClocks(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("offsets_ns", ctypes.c_int64 * 10),
        ("vdso_part_bytes", ctypes.c_int64 * 4),
    ]


class SwappedIds(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("users", ctypes.c_uint32 * 2),
        ("groups", ctypes.c_uint32 * 2),
    ]


class IdPair(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("program", ctypes.c_int32),
        ("host", ctypes.c_int32),
    ]


class IdWindow(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("first_host", ctypes.c_int32),
        ("host_limit", ctypes.c_int32),
        ("first", ctypes.c_int32),
        ("count", ctypes.c_int32),
        ("share_first", ctypes.c_int32),
        ("share_count", ctypes.c_int32),
    ]


class Question(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("step", ctypes.c_int32),
        ("signals", ctypes.c_int32),
        ("bytes", ctypes.c_int32),
        ("data", ctypes.c_uint8 * 65536),
    ]


class Answer(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("step", ctypes.c_int32),
        ("wants_input", ctypes.c_int32),
        ("action", ctypes.c_int32),
        ("number", ctypes.c_int32),
        ("bytes", ctypes.c_int32),
        ("data", ctypes.c_uint8 * 65537),
        ("_padding_65557", ctypes.c_uint8 * 3),
    ]


class Fingerprint(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("sum", ctypes.c_uint64 * 4),
    ]


class Page(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("print", Fingerprint),
        ("address", ctypes.c_uint64),
        ("chunk", ctypes.c_int32),
        ("slot", ctypes.c_uint16),
        ("size_bytes", ctypes.c_uint16),
        ("source", ctypes.c_uint32),
        ("keeps_zeros", ctypes.c_uint32),
    ]


class OpenChunk(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("data", ctypes.c_uint64),
        ("room_bytes", ctypes.c_int64),
        ("used_bytes", ctypes.c_int64),
        ("number", ctypes.c_int64),
        ("slots", ctypes.c_int64),
        ("table", ctypes.c_uint16 * 4096),
    ]


class Output(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("data", ctypes.c_uint64),
        ("size_bytes", ctypes.c_uint64),
    ]


class Region(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("start", ctypes.c_uint64),
        ("end", ctypes.c_uint64),
        ("offset", ctypes.c_uint64),
        ("own_bytes", ctypes.c_uint64),
        ("is_shared", ctypes.c_uint64),
        ("has_guards", ctypes.c_uint64),
    ]
