"""Reads the store servers' disks with none of the product's code, and hashes all that it reads."""

import contextlib
import operator
import os
import re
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


class Unseen(Exception):
    """A disk that may hold it is out of the auditor's reach."""


class Disks:
    """Some servers' indexes as they are now, and their chunk files as they are when read."""

    def __init__(self, stores, scratch):
        self._all_stores, self._scratch, self.moves = list(stores), scratch, 0
        self._later = None  # a second look, which serves only for chunks that have moved since this one
        self._stores, self._indexes, self._files = [], [], defaultdict(list)
        scratch = Path(tempfile.mkdtemp(dir=self._scratch))
        for store in self._all_stores:
            with contextlib.suppress(FileNotFoundError):  # it is being wiped
                self._indexes.append(_copy_of_index(store / "index.sqlite", scratch / store.name))
                self._stores.append(store)
                for directory, _, names in os.walk(store / "chunks"):  # which goes on if one of packs is removed
                    for name in names:
                        self._files[name.partition(".")[0]].append(Path(directory, name))

    def close(self):
        for index in self._indexes:
            index.close()
        if self._later:
            self._later.close()

    def count(self):
        rows = sum(index.execute("SELECT count(*) FROM chunks").fetchone()[0] for index in self._indexes)
        return max(rows, len(self._files))

    def _copies(self, digest):
        for index in self._indexes:
            with contextlib.suppress(sqlite3.DatabaseError):
                for (data,) in index.execute("SELECT data FROM chunks WHERE digest = ? AND data NOT NULL", [digest]):
                    yield data
        for store, index in zip(self._stores, self._indexes, strict=True):
            with contextlib.suppress(sqlite3.DatabaseError, OSError, ValueError, TypeError):
                for (blob,) in index.execute("SELECT blob FROM chunks WHERE digest = ? AND blob LIKE '%@%'", [digest]):
                    pack, offset, size, _ = re.split("[@+:]", blob)
                    with (store / "chunks" / pack).open("rb") as file:
                        yield os.pread(file.fileno(), min(int(size), 4 << 20), int(offset))
        for path in self._files.get(digest, ()):
            with contextlib.suppress(FileNotFoundError):
                yield path.read_bytes()

    def read(self, digest):
        """None if there is no sound copy. A chunk that is moved out of its pack during the look is followed."""
        if (data := self._sound_copy(digest)) is None and self._has_lost_its_pack(digest):
            if not self._later or (data := self._later._sound_copy(digest)) is None:
                if self._later:
                    self._later.close()
                self._later = Disks(self._all_stores, self._scratch)
                data = self._later._sound_copy(digest)
            self.moves += data is not None
        return data

    def _has_lost_its_pack(self, digest):
        for store, index in zip(self._stores, self._indexes, strict=True):
            with contextlib.suppress(sqlite3.DatabaseError, OSError, ValueError, TypeError):
                for (blob,) in index.execute("SELECT blob FROM chunks WHERE digest = ? AND blob LIKE '%@%'", [digest]):
                    if not (store / "chunks" / blob.partition("@")[0]).exists():
                        return True
        return False

    def _sound_copy(self, digest):
        return next((data for data in self._copies(digest) if blake3.blake3(data).hexdigest() == digest), None)

    def has(self, digest):
        return self.read(digest) is not None


class SiteDisks:
    """All of a site's `Disks`."""

    def __init__(self, parts):
        self.parts, self._sound, self.missed = parts, set(), None

    def _find(self, ask, digest):
        failure = Missing(digest)
        for part in self.parts:
            try:
                if found := ask(part):
                    self._sound.add(digest)
                    return found
            except Unseen as unseen:
                failure = unseen
        raise failure

    def _read(self, digest):
        return self._find(lambda part: part.read(digest), digest)

    def _manifest(self, digest):
        manifest = msgspec.msgpack.decode(self._read(digest))
        pieces = _digests(manifest, "pieces")
        return msgspec.msgpack.decode(b"".join(map(self._read, pieces))) if pieces else manifest

    def holds(self, root):
        """Whether all that the root reaches is here."""
        try:
            manifest = self._manifest(root)
            for chunk in set(_digests(manifest, "chunks")) - self._sound:
                self._find(operator.methodcaller("has", chunk), chunk)
        except Missing as missing:
            self.missed = str(missing)
            return False
        return all(map(self.holds, _digests(manifest, "manifests")))

    def reached_from(self, root):
        manifest = self._manifest(root)
        own = {root, *_digests(msgspec.msgpack.decode(self._read(root)), "pieces"), *_digests(manifest, "chunks")}
        return own.union(*map(self.reached_from, _digests(manifest, "manifests")))

    def printed_bytes(self, root):
        """How much stdout of each rank a snapshot holds, which tells how far the rank had got."""

        def payload(digest):
            return msgspec.msgpack.decode(self._manifest(digest)["payload"])

        outputs = [output for part in payload(root)["output"] for output in payload(part)]
        return {output["rank"]: output["stdout"].get("size_bytes", 0) for output in outputs}


def chunks_of(root, sites):
    """All that it reaches, or None if none of these `SiteDisks` has one of its manifests."""
    with contextlib.suppress(Missing, Unseen):
        return sorted(SiteDisks([part for site in sites for part in site.parts]).reached_from(root))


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
def look_at(directory):
    """Yields the disks of the servers whose paths are in that directory."""
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as scratch,
        contextlib.closing(Disks(directory.glob("store-*"), Path(scratch))) as disks,
    ):
        yield disks


@contextlib.contextmanager
def look_at_disks(home):
    """Yields each site's in a lab, by its name."""
    with contextlib.ExitStack() as stack:
        yield {site.name: SiteDisks([stack.enter_context(look_at(site))]) for site in (home / "sites").iterdir()}
