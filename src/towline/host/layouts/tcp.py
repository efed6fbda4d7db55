"""Written by scripts/generate_layouts.py from native/, which explains each name. Do not edit."""

import ctypes

FIRST_HOST_ADDRESS = 2134900736
HOST_ADDRESSES = 4194304
SEND_BUFFER_BYTES = 4194304
LEAST_DIRECT_BYTES = 2097152
IPV4 = 4
IPV6 = 5
ONLY_IPV6 = 6
IS_CLIENT = 2


class Endpoint(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("family", ctypes.c_uint8),
        ("unused", ctypes.c_uint8),
        ("port", ctypes.c_uint16),
        ("address", ctypes.c_uint8 * 16),
    ]


class TcpName(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("unix_family", ctypes.c_uint16),
        ("mark", ctypes.c_uint8 * 6),
        ("token", ctypes.c_uint64),
        ("kind", ctypes.c_uint8),
        ("copy", ctypes.c_uint8),
        ("unused", ctypes.c_uint16),
        ("host", ctypes.c_uint32),
        ("peer_host", ctypes.c_uint32),
        ("own", Endpoint),
        ("peer", Endpoint),
        ("padding", ctypes.c_uint32),
    ]


class TcpRequest(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("listener_inode", ctypes.c_uint64),
        ("count", ctypes.c_uint64),
        ("candidates", TcpName * 16),
    ]


class HostsHeader(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("token", ctypes.c_uint64),
        ("is_one_machine", ctypes.c_uint64),
    ]


class SlotHost(ctypes.Structure):
    __slots__ = ()
    _fields_ = [
        ("host", ctypes.c_uint32),
        ("next_host", ctypes.c_uint32),
        ("is_here", ctypes.c_uint32),
    ]
