"""Finds a free port in a usual way, and starts a server there."""

import socket
import subprocess

with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
subprocess.run(["./server", str(port)], check=True)
