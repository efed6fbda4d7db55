"""Leaves the zero words out of memory that has many, such as MPICH's pools or a field with land in it.

Packed memory is a bit for each 64-bit word, set if the word is not zero, and then those words. General compressors are
slower than the store, and gain little on floating-point numbers.
"""

import numpy as np

from towline.pilot.image.records import CannotRestore
from towline.store.api import MAX_CHUNK_BYTES, Data

_SAMPLE_STRIDE = 257  # a prime, so that the sample does not fall in step with an array of structures
_LEAST_ZERO_SHARE = 0.25


def pack(memory: Data) -> Data:
    """Shorter than `memory`, or `memory` itself. Its length is a multiple of 64."""
    words = np.frombuffer(memory, np.uint64)
    sample = words[::_SAMPLE_STRIDE]
    if np.count_nonzero(sample) > len(sample) * (1 - _LEAST_ZERO_SHARE):
        return memory
    present = words != 0
    packed = b"".join((np.packbits(present).data, words[present].data))
    return packed if len(packed) < len(memory) else memory


def unpack(chunk: Data, size_bytes: int) -> Data:
    if len(chunk) == size_bytes:
        return chunk
    mask_bytes = size_bytes // 64
    if size_bytes % 64 == 0 and mask_bytes <= len(chunk) < size_bytes <= MAX_CHUNK_BYTES:
        present = np.unpackbits(np.frombuffer(chunk, np.uint8, mask_bytes)).view(np.bool_)
        if len(chunk) == mask_bytes + 8 * np.count_nonzero(present):
            words = np.zeros(len(present), np.uint64)
            words[present] = np.frombuffer(memoryview(chunk)[mask_bytes:], np.uint64)
            return words.data.cast("B")
    raise CannotRestore("a chunk of memory does not have the size that its image gives")
