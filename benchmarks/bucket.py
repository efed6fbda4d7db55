"""Times a site whose two servers keep their chunks in S3, and counts its requests. The bucket is a local mock.

.venv/bin/python -m benchmarks.bucket [--megabytes 256] [--chunk-kb 4096]

A cut is written there and copied to a site with disks, and another is copied the other way and read by a node.
The mock is slow, so the requests and the servers' CPU say more than the seconds.
"""

import argparse
import asyncio
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import boto3
import uvloop

from benchmarks.daemon_cost import spent
from tests.store.steps import write
from tests.support.stores import Stores
from towline.host.tasks import for_each
from towline.protocol.store import Hold


@contextlib.contextmanager
def mock_s3(log):
    """Gives its address."""
    settings = {"ACCESS_KEY_ID": "test", "SECRET_ACCESS_KEY": "test", "DEFAULT_REGION": "us-east-1"}
    settings |= {"EC2_METADATA_DISABLED": "true", "CONFIG_FILE": os.devnull}
    os.environ.update({f"AWS_{key}": value for key, value in settings.items()}, NO_PROXY="127.0.0.1")
    command = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", "0"]
    with log.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as server:
        try:
            while not (address := re.search(r"http://127\.0\.0\.1:[1-9]\d*", log.read_text())):
                assert server.poll() is None, log.read_text()
                time.sleep(0.1)
            yield address[0]
        finally:
            server.kill()


async def measure(args, top, endpoint, log):
    @contextlib.contextmanager
    def timed(label):
        def totals():
            cpu_s = sum(cost[:2].sum() for name, cost in spent(top).items() if name.startswith("store"))
            return time.monotonic(), cpu_s, log.read_text().count("HTTP/1.1")

        before = totals()
        yield
        took_s, cpu_s, requests = (after - first for after, first in zip(totals(), before, strict=True))
        print(f"{label}: {took_s:.1f} s, {cpu_s:.1f} core-s, {requests} requests")

    async def store_and_copy(source, target, hold):
        root, chunks = await write(stores.client(source), source, hold, sizes, [target])
        await asyncio.gather(*(admin.make_durable(root, site, [source], is_cut=True) for site in "ab"))
        return chunks

    async def check(digest):
        assert bytes(await reader.get(digest)) == chunks[digest]

    boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="pool")
    sizes, stores = [args.chunk_kb << 10] * ((args.megabytes << 10) // args.chunk_kb), Stores(top, lease_s=60)
    for config in stores.home.deployment.sites["b"].stores:
        config.s3_url, config.s3_endpoint = "s3://pool/towline", endpoint
    async with stores:
        admin, reader = stores.admin(), stores.client("b").reader()
        await asyncio.sleep(2)  # the servers dial each other
        with timed("out of S3"):
            await store_and_copy("b", "a", Hold("1", 1, 1))
        with timed("into S3"):
            chunks = await store_and_copy("a", "b", Hold("2", 1, 1))
        with timed("reading"):
            reader.expect(list(chunks))
            await for_each(chunks, check, 64)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--megabytes", type=int, default=256)
    parser.add_argument("--chunk-kb", type=int, default=4096)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, mock_s3(log := Path(name, "s3.log")) as endpoint:
        (top := Path(name, "home")).mkdir()
        uvloop.run(measure(args, top, endpoint, log))


if __name__ == "__main__":
    main()
