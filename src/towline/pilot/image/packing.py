"""Reads version 4's packed chunks: a bit for each 64-bit word, set if it is not zero, and then those words."""

import numpy as np

from towline.pilot.image.records import CannotRestore
from towline.store.api import MAX_CHUNK_BYTES, Data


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
