"""Written by scripts/generate_layouts.py from native/, which explains each name. Do not edit."""

import ctypes
import enum

SLOTS = 1048576
FIRST_FILES = 750000
MORE_SLOTS = 2097152
MAX_FILES = 2200000
LOG_BYTES = 8388608
BLOCK_BYTES = 65536
MAX_NODES = 16384
SLOTS_PER_MARK = 64
FILTER_STEPS = 254
NO_TOKEN = 0
SHARED_TOKEN = 1
EXCLUSIVE_TOKEN = 2
USED = 1
USED_SHARED_MAPPING = 2
DOORBELL_OFF = 0
DOORBELL_IF_URGENT = 1
DOORBELL_ALWAYS = 2
STALE = 1
FOREIGN = 2
QUIET = 4
SOLE = 8
OUTSIDE = 16
UNLOCKED = 32
MAPPED = 64
WRITABLE = 128
UNREAD = 256
BROUGHT = 512
MAPPED_ELSEWHERE = 1024
KEEPS_UNFETCHED = 2048
MAY_RUN = 4096
INCOMPLETE = 8192
SHARABLE = 16384
HELD = 32768
HELD_ELSEWHERE = 65536
CREATED = 0
LINKED = 1
REMOVED = 2
RENAMED = 3
WROTE = 4
APPENDED = 5
RESIZED = 6
TOUCHED = 7
NOT_FOUND = 8
AFRESH = 65536
SOUGHT = 9
FIRST_READ = 10
FOUND = 11
LISTED = 12
TO_APPEND = 13
TIMED = 256
UNCHANGED = -9223372036854775808
UNLINKED_ID = 3
ROOT_ID = 15
WAS_OPENED = 1
PRINTS_TO_LOG = 2
PRINTS_TO_DEVICE = 3
WAS_REWOUND = 4
STRETCHES = 32768
STRETCH_BLOCKS = 64
STRETCH_STEP = 20251
OUTSIDE_CONTENT = 0
OUTSIDE_NAME = 1
OUTSIDE_PERHAPS = 2
OUTSIDE_NAMELESS = 3
RANK_GIVEN_NO_FILE = 2
LOCK_EXCLUSIVE = 1
LOCK_WHOLE_FILE = 2
KERNELS_OWN = 18446744073709551615
ONLY_ASKS_FOR_ROOM = 1
WRITE_WAS_LOST = 2
UNFETCHED_END_AT = 33
GUARDED = 800
MOUNTS_BYTES = 67108864
MOUNTED = 0
ON_THE_WAY = 1
LINK_ON_THE_WAY = 2
NODES_OWN = 3


class Lock(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("owner", ctypes.c_int32),
        ("wanted", ctypes.c_int16),
        ("torn", ctypes.c_int16),
    ]


class SockFilter(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("code", ctypes.c_uint16),
        ("jt", ctypes.c_uint8),
        ("jf", ctypes.c_uint8),
        ("k", ctypes.c_uint32),
    ]


class Filter(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("flags", ctypes.c_uint64),
        ("length", ctypes.c_uint64),
        ("code", SockFilter * 254),
    ]


class Entry(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("inode", ctypes.c_uint64),
        ("device", ctypes.c_uint64),
        ("id", ctypes.c_uint64),
        ("lock", Lock),
        ("flags", ctypes.c_uint64),
        ("version", ctypes.c_int64),
        ("present", ctypes.c_uint64),
        ("used", ctypes.c_uint64),
        ("size", ctypes.c_int64),
        ("mtime_ns", ctypes.c_int64),
        ("safe_cut", ctypes.c_int64),
        ("safe_from", ctypes.c_int64),
        ("safe_to", ctypes.c_int64),
        ("lock_turn", ctypes.c_int64),
        ("lock_uses", ctypes.c_int64),
        ("unstamped", ctypes.c_int64),
    ]


class Attributes(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("id", ctypes.c_uint64),
        ("noted_ns", ctypes.c_int64),
        ("atime_ns", ctypes.c_int64),
        ("mtime_ns", ctypes.c_int64),
        ("ctime_ns", ctypes.c_int64),
        ("btime_ns", ctypes.c_int64),
        ("read_ns", ctypes.c_int64),
        ("nameless", ctypes.c_uint8),
        ("excused", ctypes.c_uint8),
        ("may_have_holes", ctypes.c_uint8),
        ("is_read_logged", ctypes.c_uint8),
        ("readers", ctypes.c_int32),
    ]


class WriteIntent(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("thread", ctypes.c_int32),
        ("_padding_4", ctypes.c_uint8 * 4),
        ("id", ctypes.c_uint64),
        ("start", ctypes.c_int64),
        ("end", ctypes.c_int64),
        ("_padding_32", ctypes.c_uint8 * 32),
    ]


class Record(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("kind", ctypes.c_uint16),
        ("first_bytes", ctypes.c_uint16),
        ("second_bytes", ctypes.c_uint32),
        ("id", ctypes.c_uint64),
        ("a", ctypes.c_int64),
        ("b", ctypes.c_int64),
        ("time_ns", ctypes.c_int64),
        ("slot", ctypes.c_uint64),
    ]


class NamingIntent(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("what", Record),
        ("first", ctypes.c_uint8 * 256),
        ("second", ctypes.c_uint8 * 256),
    ]


class Sought(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("time_ns", ctypes.c_int64),
        ("name", ctypes.c_uint8 * 56),
    ]


class FileTable(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("names", Lock),
        ("log_lock", Lock),
        ("log_head", ctypes.c_uint64),
        ("log_tail", ctypes.c_uint64),
        ("doorbell", ctypes.c_uint64),
        ("token", ctypes.c_uint64),
        ("token_uses", ctypes.c_uint64),
        ("token_grants", ctypes.c_int64),
        ("cut", ctypes.c_int64),
        ("epoch", ctypes.c_int64),
        ("next_id", ctypes.c_uint64),
        ("files", ctypes.c_uint64),
        ("probes", ctypes.c_uint64),
        ("alone", ctypes.c_uint64),
        ("unused", ctypes.c_uint64),
        ("unwatched", ctypes.c_uint64),
        ("latest_ns", ctypes.c_int64),
        ("applying_from", ctypes.c_int64),
        ("small_bytes", ctypes.c_int64),
        ("node", ctypes.c_uint64),
        ("changes", ctypes.c_uint64),
        ("batches_begun", ctypes.c_uint64),
        ("batches_applied", ctypes.c_uint64),
        ("changes_applied", ctypes.c_uint64 * 16384),
        ("root", ctypes.c_uint8 * 4096),
        ("not_data", ctypes.c_uint8 * 512),
        ("filters", Filter * 2),
        ("_padding_139960", ctypes.c_uint8 * 3400),
        ("log", ctypes.c_uint8 * 8388608),
        ("entries", Entry * 1048576),
        ("attributes", Attributes * 1048576),
        ("widenings", ctypes.c_uint64),
        ("early_bytes", ctypes.c_int64),
        ("caught_up", ctypes.c_int64),
        ("directory_moves", ctypes.c_uint64),
        ("has_raw_chdir", ctypes.c_uint64),
        ("has_outward_links", ctypes.c_uint64),
        ("changeable", ctypes.c_uint8 * 4048),
        ("link_names", ctypes.c_uint8 * 65536),
        ("path_facts", ctypes.c_uint64 * 32768),
        ("write_intents", WriteIntent * 256),
        ("naming_intent", NamingIntent),
        ("sought", Sought * 4096),
        ("most_files", ctypes.c_uint64),
        ("more_probes", ctypes.c_uint64),
        ("read_marks", ctypes.c_uint8 * 49152),
        ("used_marks", ctypes.c_uint8 * 3145728),
        ("mapped_marks", ctypes.c_uint8 * 3145728),
        ("layings", ctypes.c_int64),
        ("deferred_names", ctypes.c_uint32 * 2097152),
        ("has_rivals", ctypes.c_uint64),
        ("has_late_errors", ctypes.c_uint64),
        ("has_pipes", ctypes.c_uint64),
        ("_padding_225198688", ctypes.c_uint8 * 3488),
    ]


class MoreFiles(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("entries", Entry * 2097152),
        ("attributes", Attributes * 2097152),
    ]


class NewTimes(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("atime_ns", ctypes.c_int64),
        ("mtime_ns", ctypes.c_int64),
    ]


class Stretch(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("changes", ctypes.c_uint64),
        ("id", ctypes.c_uint64),
        ("number", ctypes.c_uint64),
        ("version", ctypes.c_int64),
        ("blocks", ctypes.c_uint64),
    ]


class PresentBlocks(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("stretches", Stretch * 32768),
    ]


class Request(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("kind", ctypes.c_int64),
        ("id", ctypes.c_uint64),
        ("from", ctypes.c_int64),
        ("to", ctypes.c_int64),
        ("detail", ctypes.c_int64),
    ]


class Kind(enum.IntEnum):
    RING = 0
    DRAIN = 1
    TOKEN = 2
    RECALL = 3
    FETCH = 4
    PRESERVE = 5
    LOCK = 6
    UNUSED_CLOSED = 7
    EXECUTE = 8
    WRITE_OUTSIDE = 9
    UNSEEN = 10
    UNSUPPORTED = 11
    MAP = 12
    KILLED = 13
    READ_OUTSIDE = 14
    STUCK = 15
    UNWATCHED = 16
    IDENTIFY = 17
    LOCK_OUTSIDE = 18
    NAMED_IN_MEMORY = 19
    MEND = 20
    COUNT_BLOCKS = 21
    MAKE_WRITABLE = 22
    REMOVED_MUCH = 23
    NO_ROOM = 24
    REMOVE_ELSEWHERE = 25
    UNUSED_FAILING = 26
    WRITE_PROGRAM = 27
    LAY_OUT = 28
    BIND_ABSTRACT = 29
    LOOK_AT_REPLACED = 30
    OPEN_PIPE = 31
    HOLD = 32
    LOOK_AT_HELD = 33
    SEEK_IN_CELL = 34
    SEEK_SOCKET_FILE = 35
    GOT_SYSTEM_V = 36


class MountsHeader(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("count", ctypes.c_uint32),
        ("reverse_count", ctypes.c_uint32),
        ("inode_count", ctypes.c_uint64),
    ]


class Mount(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("kind", ctypes.c_uint16),
        ("is_fixed", ctypes.c_uint16),
        ("shown_at", ctypes.c_uint32),
        ("shown_bytes", ctypes.c_uint32),
        ("real_at", ctypes.c_uint32),
        ("real_bytes", ctypes.c_uint32),
    ]


class Laid(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("id", ctypes.c_uint64),
        ("mode", ctypes.c_uint64),
        ("size", ctypes.c_int64),
        ("atime_ns", ctypes.c_int64),
        ("mtime_ns", ctypes.c_int64),
        ("btime_ns", ctypes.c_int64),
        ("ctime_ns", ctypes.c_int64),
        ("has_content", ctypes.c_bool),
        ("may_have_holes", ctypes.c_bool),
        ("nameless", ctypes.c_bool),
        ("_padding_59", ctypes.c_uint8 * 5),
        ("device", ctypes.c_uint64),
        ("inode", ctypes.c_uint64),
        ("on_disk_ns", ctypes.c_int64),
    ]


class Staged(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("laid", Laid),
        ("number", ctypes.c_uint64),
    ]
