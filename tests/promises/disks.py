"""Reads the store servers' disks with none of the product's code, and hashes all that it reads."""

import contextlib
import shutil
import sqlite3
import tempfile
from collections import defaultdict
from pathlib import Path

import blake3
import msgspec

_WAL_HEADER_BYTES = 32


class Missing(Exception):
    pass


class SiteDisks:
    """The indexes as they are now, and the chunk files as they are when read."""

    def __init__(self, directory, scratch):
        self._indexes, self._files, self._sound = [], defaultdict(list), set()
        for store in directory.glob("store-*"):
            with contextlib.suppress(FileNotFoundError):  # it is being wiped
                self._indexes.append(_copy_of_index(store / "index.sqlite", scratch / store.name))
                for path in store.glob("chunks/*/*"):
                    self._files[path.name.partition(".")[0]].append(path)

    def close(self):
        for index in self._indexes:
            index.close()

    def _copies(self, digest):
        for index in self._indexes:
            with contextlib.suppress(sqlite3.DatabaseError):
                for (data,) in index.execute("SELECT data FROM chunks WHERE digest = ? AND data NOT NULL", [digest]):
                    yield data
        for path in self._files[digest]:
            with contextlib.suppress(FileNotFoundError):
                yield path.read_bytes()

    def read(self, digest):
        for data in self._copies(digest):
            if blake3.blake3(data).hexdigest() == digest:
                self._sound.add(digest)
                return data
        raise Missing(digest)

    def _manifest(self, digest):
        manifest = msgspec.msgpack.decode(self.read(digest))
        pieces = _digests(manifest, "pieces")
        return msgspec.msgpack.decode(b"".join(map(self.read, pieces))) if pieces else manifest

    def holds(self, root):
        """Whether all that the root reaches is here."""
        try:
            manifest = self._manifest(root)
            for chunk in set(_digests(manifest, "chunks")) - self._sound:
                self.read(chunk)
        except Missing:
            return False
        return all(map(self.holds, _digests(manifest, "manifests")))

    def printed_bytes(self, root):
        """How much stdout of each rank a snapshot holds, which tells how far the rank had got."""

        def payload(digest):
            return msgspec.msgpack.decode(self._manifest(digest)["payload"])

        outputs = [output for part in payload(root)["output"] for output in payload(part)]
        return {output["rank"]: output["stdout"].get("size_bytes", 0) for output in outputs}


def _digests(manifest, key):
    return manifest.get(key, b"").hex(" ", 32).split()


def _copy_of_index(path, copy):
    """The server has it locked. A copy is sound if the log was not restarted meanwhile, which changes its header."""
    log, log_copy = Path(f"{path}-wal"), Path(f"{copy}-wal")

    def header():
        with contextlib.suppress(FileNotFoundError), log.open("rb") as file:
            return file.read(_WAL_HEADER_BYTES)

    while True:
        before = header()
        shutil.copyfile(path, copy)
        log_copy.unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            shutil.copyfile(log, log_copy)
        if header() == before:
            index = sqlite3.connect(copy)
            with contextlib.suppress(sqlite3.DatabaseError):
                index.execute("PRAGMA synchronous = OFF")
            return index


@contextlib.contextmanager
def look_at_disks(home):
    """Yields each site's, by its name."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch, contextlib.ExitStack() as stack:
        yield {
            site.name: stack.enter_context(contextlib.closing(SiteDisks(site, Path(scratch))))
            for site in (home / "sites").iterdir()
        }
