"""Reaches the network of each of some daemons' hosts in a lab, from its start and across cold starts."""

import concurrent.futures
import contextlib
import os
import re
import threading

import psutil

from towline.client import Refusal
from towline.lab import Lab


@contextlib.contextmanager
def on_each_host(home, pattern, action):
    """Calls `action` once for each host whose daemon's command matches, with a descriptor of its network.

    Yields the descriptors so far.
    """
    networks, done = {}, threading.Event()

    def find():
        with contextlib.suppress(Refusal, OSError, psutil.Error):  # the lab is down, or a process has ended
            for process in psutil.Process(Lab(home).pid()).children(recursive=True):
                if re.search(pattern, " ".join(process.cmdline())):
                    network_fd = os.open(f"/proc/{process.pid}/ns/net", os.O_RDONLY)
                    if process.is_running():  # or its id may now be that of a process outside the lab
                        yield network_fd
                    else:
                        os.close(network_fd)

    def watch():
        while not done.wait(0.5):
            for network_fd in find():
                if networks.setdefault(os.fstat(network_fd).st_ino, network_fd) == network_fd:
                    action(network_fd)
                else:
                    os.close(network_fd)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        watching = pool.submit(watch)
        try:
            yield networks.values()
        finally:
            done.set()
            watching.result()
            for network_fd in networks.values():
                os.close(network_fd)
