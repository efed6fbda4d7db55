"""How fast the disk under a benchmark's stores is."""

import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from towline.store.api import MAX_CHUNK_BYTES


def disk_bytes_s(directory, chunks=256):
    """Synced writes past the page cache, which is the disk's best. Both sites' stores share it, so each gets half."""
    data = mmap.mmap(-1, MAX_CHUNK_BYTES, mmap.MAP_PRIVATE)
    data.madvise(mmap.MADV_HUGEPAGE)
    data.write(os.urandom(MAX_CHUNK_BYTES))

    def write(path):
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", buffering=0) as file:
            file.write(data)
            os.fdatasync(file.fileno())

    with tempfile.TemporaryDirectory(dir=directory) as scratch, ThreadPoolExecutor(16) as threads:
        began = time.monotonic()
        list(threads.map(write, (f"{scratch}/{number}" for number in range(chunks))))
        return chunks * MAX_CHUNK_BYTES / (time.monotonic() - began) / 2
