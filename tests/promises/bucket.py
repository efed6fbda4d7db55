"""Gives one site of a lab a mock of S3, behind a relay that can misbehave, and audits what the bucket holds.

The relay listens on the loopback address of each server's own host.
"""

import contextlib
import random
import re
import select
import socket
import sqlite3
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import boto3

from benchmarks.bucket import mock_s3
from tests.promises.disks import Disks, SiteDisks, look_at_disks
from tests.promises.hosts import on_each_host
from towline.lab import layout, linux

_BUCKET, _PORT = "lab", 9000
_ANSWERS = {
    "throttles": ("503 Slow Down", "<Error><Code>SlowDown</Code></Error>"),
    "is behind a page": ("200 OK", "<html><body>Back soon</body></html>"),
    "is behind a 404": ("404 Not Found", "<html><body>Not found</body></html>"),
}
TROUBLES = (*_ANSWERS, "hangs", "breaks off answers")


class Bucket:
    def __init__(self, endpoint, site):
        self._address, self._site = ("127.0.0.1", int(endpoint.rpartition(":")[2])), site
        self._trouble, self._until_s, self.counts = None, 0.0, Counter()
        self._s3 = boto3.client("s3", endpoint_url=endpoint)
        self._s3.create_bucket(Bucket=_BUCKET)

    def suffer(self, trouble, for_s):
        self._trouble, self._until_s = trouble, time.monotonic() + for_s

    def _present_trouble(self):
        return self._trouble if time.monotonic() < self._until_s else None

    def listen_in(self, network_fd):
        def accept():
            while True:
                threading.Thread(target=self._relay, args=[listener.accept()[0]], daemon=True).start()

        with linux.in_network(network_fd):
            listener = socket.create_server(("127.0.0.1", _PORT))
        threading.Thread(target=accept, daemon=True).start()

    def _relay(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(self._address) as service:
            while data := (source := select.select([client, service], [], [])[0][0]).recv(1 << 20):
                if trouble := self._present_trouble():
                    self.counts[f"pieces of traffic while S3 {trouble}"] += 1
                while self._present_trouble() == "hangs":
                    time.sleep(0.1)
                if source is client and trouble in _ANSWERS:
                    status, page = _ANSWERS[trouble]
                    head = f"HTTP/1.1 {status}\r\nContent-Length: {len(page)}\r\nConnection: close\r\n\r\n"
                    return client.sendall((head + page).encode())
                if source is service and trouble == "breaks off answers" and random.random() < 0.5:
                    return client.sendall(data[: random.randrange(len(data))])
                (service if source is client else client).sendall(data)

    def read(self, store, blob):
        """None if the bucket lacks it."""
        name, *place = re.split("[@+:]", blob)
        part = {"Range": f"bytes={place[0]}-{int(place[0]) + max(int(place[1]), 1) - 1}"} if "@" in blob else {}
        with contextlib.suppress(self._s3.exceptions.NoSuchKey):
            data = self._s3.get_object(Bucket=_BUCKET, Key=f"{store}/{name if part else blob}", **part)["Body"].read()
            self.counts["chunks audited in S3"] += 1
            return data[: int(place[1])] if part else data

    @contextlib.contextmanager
    def look_at_disks(self, home):
        with (
            look_at_disks(home) as sites,
            tempfile.TemporaryDirectory(dir="/dev/shm") as scratch,
            contextlib.closing(_Objects(self, home.glob(f"sites/{self._site}/store-*"), Path(scratch))) as objects,
        ):
            yield sites | {self._site: SiteDisks([objects])}


class _Objects(Disks):
    """The indexes are on the servers' disks, and say where in the bucket to look."""

    def __init__(self, bucket, stores, scratch):
        super().__init__(stores, scratch)
        self._bucket = bucket

    def _copies(self, digest):
        for store, index in zip(self._stores, self._indexes, strict=True):
            with contextlib.suppress(sqlite3.DatabaseError):
                for (blob,) in index.execute("SELECT blob FROM chunks WHERE digest = ? AND blob NOT NULL", [digest]):
                    if (data := self._bucket.read(store.name, blob)) is not None:
                        yield data

    def read(self, digest):
        """A chunk that is missed may have been moved out of its pack since the indexes were copied."""
        if (data := self._sound_copy(digest)) is not None:
            return data
        with contextlib.closing(_Objects(self._bucket, self._all_stores, self._scratch)) as later:
            return later._sound_copy(digest)


@contextlib.contextmanager
def bucket_for(home, site):
    """For the lab that is brought up in `home` within this block."""

    def describe(*arguments):
        deployment = layout.describe(*arguments)
        for store in deployment.sites[site].stores:
            store.s3_url, store.s3_endpoint = f"s3://{_BUCKET}", f"http://127.0.0.1:{_PORT}"
        return deployment

    with tempfile.TemporaryDirectory() as scratch, mock_s3(Path(scratch, "log")) as endpoint:
        bucket = Bucket(endpoint, site)
        with (
            mock.patch("towline.lab.lifecycle.describe", describe),
            on_each_host(home, rf"-m towline\.store.* --site {site} ", bucket.listen_in),
        ):
            yield bucket
