"""Pages into chunks and back, by native/pages/. Blocking and without the interpreter's lock, so for threads.

A chunk is a record for each of its pages, then a table with 16 bits for each, then their count in 16 bits. An entry
holds the record's kind in its top three bits, and its size. A record is empty for zeros, the page itself, or the page
as native/pages/words.c encodes it. A page's slot is its index in the table, and each page decodes by itself.
"""

import ctypes
import os

import numpy as np
import numpy.typing as npt
from blake3 import blake3

from towline.host.layouts import image as native
from towline.host.native import NATIVE_DIR
from towline.pilot.image.records import CannotRestore
from towline.pilot.process.layout import PAGE_BYTES
from towline.store.api import MAX_CHUNK_BYTES, Data
from towline.store.pool import LEAST_POOLED_BYTES, borrow, finish

FINGERPRINT = np.dtype(f"V{ctypes.sizeof(native.Fingerprint)}")
PAGE = np.dtype([(name, FINGERPRINT if name == "print" else kind) for name, kind, *_ in native.Page._fields_])
NOT_STORED = native.NOT_STORED  # in place of a page's chunk. A page of zeros that is left out gets a lower number
MAX_SLOTS = native.MAX_SLOTS
RAW_PAGES_A_CHUNK = (MAX_CHUNK_BYTES - 2) // (PAGE_BYTES + 2)
SSE2, AVX2, AVX512 = native.WITH_SSE2, native.WITH_AVX2, native.WITH_AVX512

Table = npt.NDArray[np.void]

_native = ctypes.CDLL(str(NATIVE_DIR / "libtowline-pages.so"))
for _function, _arguments in ((_native.encode_pages, 5), (_native.close_chunk, 1), (_native.decode_pages, 7)):
    _function.argtypes, _function.restype = [ctypes.c_long] * _arguments, ctypes.c_long
use_at_most = _native.use_at_most  # for tests and benchmarks: one of the three instruction sets


def _address(data: Data | npt.NDArray[np.generic]) -> int:
    array = data if isinstance(data, np.ndarray) else np.frombuffer(data, np.uint8)
    assert array.flags.c_contiguous
    return array.ctypes.data


class Key:
    """Fingerprints prove something only under a key that the program's data cannot depend on."""

    def __init__(self, seed: bytes | None = None) -> None:
        self.seed = os.urandom(32) if seed is None else seed
        self._expanded = blake3(self.seed).digest(native.KEY_BYTES)
        self.address = _address(self._expanded)


class OpenChunk:
    """A chunk that is being filled, with at most `most_pages`."""

    def __init__(self, number: int, most_pages: int) -> None:
        self.number = number
        self._data = borrow(min(MAX_CHUNK_BYTES, most_pages * (PAGE_BYTES + 2) + 2))
        self._state = native.OpenChunk(_address(self._data), len(self._data), 0, number, 0)

    def add(self, key: Key, fd: int, pages: Table) -> int:
        """Reads the pages from their `source` in the file, and gives those that have changed their place in this chunk.

        Returns how many it went through before the chunk was full.
        """
        done: int = _native.encode_pages(key.address, fd, _address(pages), len(pages), ctypes.addressof(self._state))
        if done < 0:
            raise OSError(-done, f"an image's buffer could not be read: {os.strerror(-done)}")
        return done

    @property
    def record_bytes(self) -> int:
        return int(self._state.used_bytes)

    def close(self) -> Data | None:
        """The finished chunk, or None if it holds no page."""
        if not self._state.slots:
            return None
        data = self._data[: _native.close_chunk(ctypes.addressof(self._state))]
        if 4 * len(data) < len(self._data):  # a small chunk should not keep a large buffer from the pool
            small = borrow(len(data))
            small[:] = data
            data = small
        return finish(data) if len(data) >= LEAST_POOLED_BYTES else bytes(data)


def decode(key: Key, chunk: Data, slots: npt.NDArray[np.uint16], out: memoryview, prints: Table | None = None) -> Table:
    """Puts the pages in those slots into `out`, and returns the fingerprints of what it put there, in `prints`."""
    prints = np.empty(len(slots), FINGERPRINT) if prints is None else prints
    assert len(out) >= len(slots) * PAGE_BYTES and len(prints) == len(slots)
    places = (_address(slots), len(slots), _address(out), _address(prints))
    if not _native.decode_pages(key.address, _address(chunk), memoryview(chunk).nbytes, *places):
        raise CannotRestore("a chunk of memory does not hold the pages that its image says it does")
    return prints


def checksum(addresses: npt.NDArray[np.uint64], prints: Table) -> bytes:
    """Over a process's stored pages, by rising address. It changes if a page is wrong, missing or misplaced."""
    hasher = blake3(np.ascontiguousarray(addresses).view(np.uint8).data)
    return hasher.update(np.ascontiguousarray(prints).view(np.uint8).data).digest()
