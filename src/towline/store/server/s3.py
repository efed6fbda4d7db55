"""Blobs in an S3 bucket. Credentials and region come from boto3's usual places."""

import base64
import contextlib
import errno
import hashlib
from collections.abc import Iterable, Iterator
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from towline.protocol.base import Digest, Refusal
from towline.store.api import MAX_CHUNK_BYTES, Data
from towline.store.server.blobs import blob_name

_ERRNO_BY_CODE = {
    "NoSuchKey": errno.ENOENT,
    "404": errno.ENOENT,
    "QuotaExceeded": errno.EDQUOT,
    "XMinioStorageFull": errno.ENOSPC,
}


@contextlib.contextmanager
def _as_os_error() -> Iterator[None]:
    try:
        yield
    except ClientError as error:
        raise OSError(_ERRNO_BY_CODE.get(error.response["Error"]["Code"], errno.ECOMM), f"S3: {error}") from None
    except BotoCoreError as error:
        raise OSError(errno.ECOMM, f"S3: {error}") from None


class S3Blobs:
    inline_below_bytes = 0  # the bucket alone must be enough to rebuild the server
    checks_itself = True
    pack_files = None

    def __init__(self, url: str, endpoint: str | None, server: str) -> None:
        parts = urlsplit(url)
        if parts.scheme != "s3" or not parts.netloc:
            raise Refusal(f"s3_url is {url!r}; it must read s3://BUCKET/PREFIX")
        self._bucket = parts.netloc
        self._prefix = f"{parts.path.strip('/')}/{server}/".lstrip("/")
        config = Config(
            max_pool_connections=64,
            connect_timeout=5,
            read_timeout=30,
            retries={"mode": "standard"},
            # boto3's default sends a chunked body with a trailer, which Ceph and others refuse.
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",
        )
        with _as_os_error():
            self._s3 = boto3.client("s3", endpoint_url=endpoint, config=config)

    def write(self, digest: Digest, data: Data) -> tuple[str, str]:
        name = blob_name(digest)
        md5 = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()  # which the service checks
        with _as_os_error():
            answer = self._s3.put_object(Bucket=self._bucket, Key=self._prefix + name, Body=bytes(data), ContentMD5=md5)
        return name, answer["ETag"]

    def settle(self, names: Iterable[str]) -> None:
        """An object is durable once its PUT has returned."""

    def read(self, name: str, *, cached: bool = True) -> bytes:
        with _as_os_error():
            answer = self._s3.get_object(Bucket=self._bucket, Key=self._prefix + name)
            with contextlib.closing(answer["Body"]) as body:
                # Reading to the end is what makes botocore tell a broken connection from a short object.
                return bytes(body.read()) if answer["ContentLength"] <= MAX_CHUNK_BYTES else b"too large"

    def stamp(self, name: str) -> str:
        with _as_os_error():
            return str(self._s3.head_object(Bucket=self._bucket, Key=self._prefix + name)["ETag"])

    def delete(self, name: str) -> None:
        with _as_os_error():
            self._s3.delete_object(Bucket=self._bucket, Key=self._prefix + name)

    def listing(self) -> dict[str, tuple[int, str]]:
        with _as_os_error():
            pages = self._s3.get_paginator("list_objects_v2").paginate(Bucket=self._bucket, Prefix=self._prefix)
            items = (item for page in pages for item in page.get("Contents", ()))
            return {item["Key"].removeprefix(self._prefix): (item["Size"], item["ETag"]) for item in items}

    def adopt(self, names: Iterable[str]) -> None:
        """An object that is listed is durable."""

    def free_bytes(self) -> None:
        return None
