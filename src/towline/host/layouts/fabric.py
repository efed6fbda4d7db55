"""Written by scripts/generate_layouts.py from native/, which explains each name. Do not edit."""

import ctypes
import enum

MAX_PLANES = 4
RINGS = 13
PARCEL_RING_BYTES = 4096
COUNTER_BYTES = 128
FILLER = 4294967295
SAVED_AS_PARCEL = 1
MAX_LINKS = 128
PORT_UNUSED = 0
PORT_OPENING = 1
PORT_OPEN = 2
PORT_FAILED = 3
PORT_NAME_BYTES = 128
HALF_HAS_DIED = -7000


class Limits(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("first_window_bytes", ctypes.c_int64),
        ("max_window_bytes", ctypes.c_int64),
        ("growth_bytes", ctypes.c_int64),
        ("bulk_bytes", ctypes.c_int64),
        ("small_bytes", ctypes.c_int64),
        ("stuck_ns", ctypes.c_int64),
        ("relief_bytes", ctypes.c_int64),
        ("busy_patience", ctypes.c_int64),
    ]


class Node(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("salt", ctypes.c_uint64),
        ("epoch", ctypes.c_uint64),
        ("ranks", ctypes.c_int64),
        ("ring_bytes", ctypes.c_int64),
        ("first_mailbox_at", ctypes.c_int64),
        ("mailbox_bytes", ctypes.c_int64),
        ("rings_at", ctypes.c_int64),
        ("own_cores", ctypes.c_int64),
        ("spin_ns", ctypes.c_int64),
        ("planes", ctypes.c_int64),
        ("limits", Limits),
        ("_padding_144", ctypes.c_uint8 * 112),
        ("router_sleeps", ctypes.c_uint64 * 4),
        ("spawned_changes", ctypes.c_uint64),
        ("_padding_296", ctypes.c_uint8 * 88),
        ("mailbox_of", ctypes.c_int64 * 0),
        ("_padding_384", ctypes.c_uint8 * 128),
    ]


class Ring(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("reserved", ctypes.c_uint64),
        ("_padding_8", ctypes.c_uint8 * 120),
        ("consumed", ctypes.c_uint64),
        ("_padding_136", ctypes.c_uint8 * 120),
    ]


class Traffic(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("sent_bytes", ctypes.c_uint64),
        ("routed_records", ctypes.c_uint64),
    ]


class Mailbox(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("sleeps", ctypes.c_uint64),
        ("notices", ctypes.c_uint64),
        ("router_wants_room", ctypes.c_uint64 * 4),
        ("relaying", ctypes.c_uint64),
        ("stage", ctypes.c_uint64),
        ("lone_sleeps", ctypes.c_uint64),
        ("napped_ns", ctypes.c_uint64),
        ("_padding_80", ctypes.c_uint8 * 48),
        ("phase", ctypes.c_uint64),
        ("exchanges", ctypes.c_uint64),
        ("waited_ns", ctypes.c_uint64),
        ("plane", ctypes.c_uint64),
        ("pid", ctypes.c_int64),
        ("highest_calls", ctypes.c_uint64 * 11),
        ("rings", Ring * 13),
        ("peers", Traffic * 0),
    ]


class Record(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("stamp", ctypes.c_uint64),
        ("peer", ctypes.c_uint32),
        ("length", ctypes.c_uint32),
        ("bytes", ctypes.c_uint8 * 0),
    ]


class Waits(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("count", ctypes.c_uint64),
        ("last_exchange", ctypes.c_uint64),
    ]


class Phase(enum.IntEnum):
    BEFORE_MPI = 0
    IN_MPI = 1
    AFTER_MPI = 2
    ENDED = 3


class Tuning(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("node_fan", ctypes.c_int64),
        ("site_fan", ctypes.c_int64),
        ("medium_node_fan", ctypes.c_int64),
        ("medium_bytes", ctypes.c_int64),
        ("large_node_fan", ctypes.c_int64),
        ("node_swappers", ctypes.c_int64),
        ("slice_bytes", ctypes.c_int64),
        ("large_allgather_bytes", ctypes.c_int64),
        ("bundled_block_bytes", ctypes.c_int64),
        ("bundle_bytes", ctypes.c_int64),
        ("unbundled_calls", ctypes.c_int64),
        ("node_pair_bytes", ctypes.c_int64),
        ("relayed_bytes", ctypes.c_int64),
        ("lent_bytes", ctypes.c_int64),
        ("light_spin_ns", ctypes.c_int64),
        ("light_bytes", ctypes.c_int64),
        ("records_before_socket", ctypes.c_int64),
    ]


class Place(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("node", ctypes.c_int32),
        ("site", ctypes.c_int32),
    ]


class Placement(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("epoch", ctypes.c_uint64),
        ("nodes", ctypes.c_int64),
        ("tuning", Tuning),
        ("places", Place * 0),
    ]


class Link(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("peer", ctypes.c_int64),
        ("secret", ctypes.c_uint64),
        ("greets", ctypes.c_uint64),
        ("has_gone", ctypes.c_uint64),
        ("unneeded", ctypes.c_uint64),
        ("name", ctypes.c_uint8 * 128),
        ("sent_bytes", ctypes.c_uint64),
        ("sent", ctypes.c_uint64),
        ("confirmed", ctypes.c_uint64),
        ("refused", ctypes.c_uint64),
        ("is_proven", ctypes.c_uint64),
    ]


class NetworkFile(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("secret", ctypes.c_uint64),
        ("orders", ctypes.c_uint64),
        ("link_count", ctypes.c_uint64),
        ("hand_over", ctypes.c_int64),
        ("handed_over", ctypes.c_int64),
        ("state", ctypes.c_uint64),
        ("pid", ctypes.c_uint64),
        ("calls", ctypes.c_uint64),
        ("unread_bytes", ctypes.c_uint64),
        ("is_finishing", ctypes.c_uint64),
        ("name", ctypes.c_uint8 * 128),
        ("problem", ctypes.c_uint8 * 256),
        ("links", Link * 128),
        ("command", ctypes.c_uint8 * 0),
    ]


class Packet(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("secret", ctypes.c_uint64),
        ("sent", ctypes.c_uint64),
        ("received", ctypes.c_uint64),
        ("epoch", ctypes.c_uint32),
        ("sender", ctypes.c_uint32),
        ("length", ctypes.c_uint32),
        ("kind", ctypes.c_uint16),
        ("heard", ctypes.c_uint16),
        ("bytes", ctypes.c_uint8 * 0),
    ]


class Iovec(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("iov_base", ctypes.c_uint64),
        ("iov_len", ctypes.c_uint64),
    ]


class Port(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("open", ctypes.c_uint64),
        ("close", ctypes.c_uint64),
        ("meet", ctypes.c_uint64),
        ("send", ctypes.c_uint64),
        ("poll", ctypes.c_uint64),
        ("packet", ctypes.c_uint64),
        ("packet_bytes", ctypes.c_int64),
        ("inject_bytes", ctypes.c_int64),
        ("slots", ctypes.c_int64),
        ("free_slots", ctypes.c_int64),
        ("arrivals", Iovec * 16),
        ("name", ctypes.c_uint8 * 128),
        ("problem", ctypes.c_uint8 * 256),
    ]
