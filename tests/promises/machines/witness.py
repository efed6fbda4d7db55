"""Lets the users' machine read another's store disks and record. It changes nothing, and checks no credential."""

import contextlib
import io
import os
import socket
import socketserver
import tarfile
import threading
from pathlib import Path

import msgspec

from tests.promises.disks import SiteDisks, Unseen, look_at

_LENGTH_BYTES = 8


def serve(address, state, directory):
    """Each connection is one look at the disks under `state`."""

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self):
            with contextlib.suppress(ConnectionError), look_at(state) as disks:
                answers = {"read": disks.read, "has": disks.has, "count": disks.count}
                answers |= {"record": lambda: _packed(directory), "node_files": _node_files}
                for line in self.rfile:
                    question, *digest = line.decode().split()
                    answer = msgspec.msgpack.encode(answers[question](*digest))
                    self.wfile.write(len(answer).to_bytes(_LENGTH_BYTES) + answer)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    threading.Thread(target=Server(address, Handler).serve_forever, daemon=True).start()


def _packed(directory):
    """With the name of this boot, since a replacement of the machine has another clock."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w:gz", compresslevel=1) as archive:
        for part in ("record.jsonl", "notes", "home/logs"):
            archive.add(directory / part, part)
    return Path("/proc/sys/kernel/random/boot_id").read_text()[:8], buffer.getvalue()


def _node_files():
    """Those of jobs, which all have an input called `own`."""
    return [str(path) for path in Path(f"/tmp/towline-{os.getuid()}").glob("**/own")]


class Witness:
    """Stands in for the `Disks` of another machine."""

    def __init__(self, address, timeout_s=3.0):
        self._socket = None
        with contextlib.suppress(OSError):
            self._socket = address and socket.create_connection(address, timeout_s)
        self._file = self._socket and self._socket.makefile("rb")

    def close(self):
        if self._socket:
            self._file.close()
            self._socket.close()
            self._socket = None

    def ask(self, question):
        if self._socket:
            with contextlib.suppress(OSError, msgspec.DecodeError):
                self._socket.sendall(f"{question}\n".encode())
                return msgspec.msgpack.decode(self._file.read(int.from_bytes(self._file.read(_LENGTH_BYTES))))
        self.close()
        raise Unseen

    def read(self, digest):
        return self.ask(f"read {digest}")

    def has(self, digest):
        return self.ask(f"has {digest}")


@contextlib.contextmanager
def look_from_afar(layout, pulse):
    """Yields each site's disks, by its name."""
    with contextlib.ExitStack() as stack:

        def witness(host):
            address = (host, layout.witness_port) if pulse.is_heard(host) else None
            return stack.enter_context(contextlib.closing(Witness(address)))

        yield {name: SiteDisks([witness(host) for host in site.hosts]) for name, site in layout.sites.items()}
