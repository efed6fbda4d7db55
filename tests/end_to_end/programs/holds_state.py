"""Holds what Python's standard library leaves in the kernel until the file $HURRY appears, and then uses it all."""

import asyncio
import concurrent.futures
import ctypes
import errno
import mmap
import multiprocessing
import os
import time


def square(number):
    return number * number


async def wait_for_child():
    """From Python 3.12 this waits on a pidfd."""
    child = await asyncio.create_subprocess_exec("sh", "-c", 'until [ -e "$HURRY" ]; do sleep 0.1; done; exit 3')
    return await child.wait()


def unreadable_mapping():
    os.mkdir("closed")
    with open("closed/table", "w+b", buffering=0) as file:
        file.write(b"a")
        mapped = mmap.mmap(file.fileno(), 1, mmap.MAP_PRIVATE)
    os.chmod("closed/table", 0)
    assert not os.access("closed/table", os.R_OK), "the lab's nodes must obey modes"
    os.chmod("closed", 0)
    return mapped


def main():
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.syscall(250, 0, -2, 1) == -1 and ctypes.get_errno() == errno.ENOSYS  # keyctl, which is absent
    mapped, started_s = unreadable_mapping(), time.monotonic()
    context = multiprocessing.get_context("forkserver")  # the default from Python 3.14
    with context.Pool(2) as pool, context.Manager() as manager:
        shared = manager.list(pool.map(square, range(3)))
        print("child", asyncio.run(wait_for_child()))
        shared.extend(pool.map(square, range(3, 5)))
        with concurrent.futures.ProcessPoolExecutor(1, context) as later:
            print(list(shared), later.submit(square, 9).result())
            print(started_s < later.submit(time.monotonic).result() < time.monotonic())
    os.chmod("closed", 0o755)
    os.chmod("closed/table", 0o644)
    print(mapped[:])


if __name__ == "__main__":
    main()
