"""Blobs in an S3 bucket. Credentials and region come from boto3's usual places.

Whatever stands in front of the service may answer in its place, with any status and any page. So an object is absent
only if S3 says `NoSuchKey`, and wrong bytes are the object's own only if a listing of the bucket has their ETag.
Any other surprise is an error, which deletes nothing.
"""

import base64
import contextlib
import errno
import hashlib
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple
from urllib.parse import quote, unquote, urlsplit

from botocore.config import Config
from botocore.exceptions import ClientError

from towline.host.aws import RenewedClient
from towline.protocol.base import Digest, Refusal
from towline.protocol.store import BULK_BYTES
from towline.store.api import MAX_CHUNK_BYTES, Data, digest_of
from towline.store.pack import OpenPack, place_in_name, to_pages
from towline.store.pool import LEAST_POOLED_BYTES
from towline.store.server.blobs import PackFiles, blob_name, digest_in_name

_OWNER = "owner-"  # with an id after it, the name of an empty object
_SERVER = "server/"  # the same, with the name and the address of the server that last used the folder
_ERRNO_BY_CODE = {
    "NoSuchKey": errno.ENOENT,
    "InvalidRange": errno.ERANGE,
    "QuotaExceeded": errno.EDQUOT,
    "XMinioStorageFull": errno.ENOSPC,
}


@contextlib.contextmanager
def _as_os_error() -> Iterator[None]:
    try:
        yield
    except ClientError as error:
        code = error.response.get("Error", {}).get("Code")
        raise OSError(_ERRNO_BY_CODE.get(code, errno.ECOMM), f"S3: {error}") from None
    except Exception as error:  # botocore also raises RuntimeError for credentials, and others for an odd answer
        raise OSError(errno.ECOMM, f"S3: {type(error).__name__}: {error}") from None


def _not_from_s3(what: str) -> OSError:
    return OSError(errno.ECOMM, f"S3: the answer is not the service's own: {what}")


class Signature(NamedTuple):
    name: str
    address: str


class _PackObject:
    """A pack that is gathered in memory, and written by one request."""

    def __init__(self, put: Callable[[bytes], object]) -> None:
        self._put = put
        self._pieces: dict[int, Data] = {}  # by offset

    def write(self, offset: int, pieces: Sequence[Data]) -> None:
        for piece in filter(len, pieces):
            self._pieces[offset] = piece
            offset += to_pages(len(piece)) if len(piece) >= LEAST_POOLED_BYTES else len(piece)

    def finish(self, offset: int, ending: bytes) -> None:
        pieces = self._pieces | {offset: ending}
        padded = ((pieces[at], bytes(end - at - len(pieces[at]))) for at, end in itertools.pairwise(sorted(pieces)))
        self._put(b"".join([*itertools.chain.from_iterable(padded), ending]))

    def close(self) -> None:
        self._pieces = {}


class S3Blobs:
    """Each request has a price, so even a small copy is one object."""

    inline_below_bytes = 0  # the bucket alone must be enough to rebuild the server
    checks_itself = True
    least_packed_bytes = BULK_BYTES
    full_pack_bytes = 64 << 20

    def __init__(self, url: str, endpoint: str | None, folder: str, signature: Signature | None = None) -> None:
        parts = urlsplit(url)
        if parts.scheme != "s3" or not parts.netloc:
            raise Refusal(f"s3_url is {url!r}; it must read s3://BUCKET/PREFIX")
        self._bucket, self._signature = parts.netloc, signature
        self._prefix = f"{parts.path.strip('/')}/{folder}/".lstrip("/")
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
            self._renewed = RenewedClient(lambda session: session.client("s3", endpoint_url=endpoint, config=config))

    @property
    def _s3(self) -> Any:
        return self._renewed.current()

    @property
    def pack_files(self) -> PackFiles:
        return self

    def write(self, digest: Digest, data: Data) -> tuple[str, str]:
        return (name := blob_name(digest)), self._put(name, bytes(data))

    def _put(self, name: str, data: bytes) -> str:
        md5 = hashlib.md5(data, usedforsecurity=False)
        checked = base64.b64encode(md5.digest()).decode()  # by the service
        with _as_os_error():
            answer = self._s3.put_object(Bucket=self._bucket, Key=self._prefix + name, Body=data, ContentMD5=checked)
        stamp = str(answer.get("ETag", ""))
        if stamp.strip('"') != md5.hexdigest() and not (stamp and "ServerSideEncryption" in answer):
            self._require_listed(name, stamp)
        return stamp

    def _require_listed(self, name: str, stamp: str) -> None:
        if self.open_pack(name)[1].strip('"') != stamp.strip('"'):
            raise _not_from_s3(f"the bucket lists {name} with another ETag")

    def create_pack(self, name: str) -> OpenPack:
        return _PackObject(lambda data: self._put(name, data))

    def make_directory(self, name: str) -> None:
        """A bucket has none."""

    def remove_if_empty(self, directory: str) -> None:
        """A bucket has none."""

    def list_directory(self, name: str) -> list[str]:
        return list(self.listing(f"{name}/"))

    def open_pack(self, name: str) -> tuple[int, str]:
        """By a listing, since nothing shows who has answered a HEAD."""
        if (found := self.listing(name).get(name)) is None:
            raise OSError(errno.ECOMM, f"S3: the bucket does not list {name}")
        return found

    def read_part(self, name: str, offset: int, size_bytes: int, *, cached: bool = False) -> bytes:
        """Returns fewer bytes if the object is shorter."""
        return self._get_range(name, offset, size_bytes)[0]

    def hollow_out(self, name: str, ranges: Sequence[tuple[int, int]]) -> None:
        """An object cannot be changed."""

    def _get_range(self, name: str, offset: int, size_bytes: int) -> tuple[bytes, str | None]:
        """With the ETag, or None if S3 says that the object ends before the range."""
        try:  # no range is empty, and even an empty chunk is gone with its pack
            data, stamp = self._get(name, (offset, offset + max(size_bytes - 1, 0)))
        except OSError as error:
            if error.errno != errno.ERANGE:
                raise
            return b"", None
        return data[:size_bytes], stamp

    def settle(self, names: Iterable[str]) -> None:
        """An object is durable once its PUT has returned."""

    def read(self, name: str, *, cached: bool = True) -> bytes:
        data, stamp = self._get_range(at.pack, at.offset, at.size) if (at := place_in_name(name)) else self._get(name)
        if stamp is not None and digest_of(data) != digest_in_name(name):
            self._require_listed(name.partition("@")[0], stamp)
        return data

    def _get(self, name: str, span: tuple[int, int] | None = None) -> tuple[bytes, str]:
        """The bytes and the ETag. `span` has the first and the last offset."""
        options = {"Range": f"bytes={span[0]}-{span[1]}"} if span else {}
        with _as_os_error():
            answer = self._s3.get_object(Bucket=self._bucket, Key=self._prefix + name, **options)
            with contextlib.closing(answer["Body"]) as body:
                # Reading to the end is what makes botocore tell a broken connection from a short object.
                data = bytes(body.read()) if answer["ContentLength"] <= MAX_CHUNK_BYTES else b"too large"
        if span and not answer.get("ContentRange", "").startswith(f"bytes {span[0]}-"):
            raise _not_from_s3(f"it is not the range of {name} that was asked for")
        return data, answer.get("ETag", "")

    def stamp(self, name: str) -> str:
        """An error, or a wrong stamp, only makes the caller read the object."""
        with _as_os_error():
            return str(self._s3.head_object(Bucket=self._bucket, Key=self._prefix + name.partition("@")[0])["ETag"])

    def delete(self, name: str) -> None:
        with _as_os_error():
            self._s3.delete_object(Bucket=self._bucket, Key=self._prefix + name)

    def listing(self, under: str = "") -> dict[str, tuple[int, str]]:
        with _as_os_error():
            items = self._list("Contents", Prefix=self._prefix + under)
            return {item["Key"].removeprefix(self._prefix): (item["Size"], item["ETag"]) for item in items}

    def _list(self, field: str, **options: str) -> Iterator[Any]:
        for page in self._s3.get_paginator("list_objects_v2").paginate(Bucket=self._bucket, **options):
            if "IsTruncated" not in page:  # any well-formed page would pass for an empty bucket
                raise ValueError("the answer is not a listing")
            yield from page.get(field, ())

    def signatures_at_site(self) -> list[tuple[str, Signature]]:
        """Each with its folder, among those whose names differ from this one's only after its last hyphen."""
        found = []
        with _as_os_error():
            for folder in self._list("CommonPrefixes", Prefix=self._prefix.rpartition("-")[0] + "-", Delimiter="/"):
                for item in self._list("Contents", Prefix=folder["Prefix"] + _SERVER):
                    *_, folder_name, _, name, address = item["Key"].split("/")
                    found.append((folder_name, Signature(name, unquote(address))))
        return found

    def adopt(self, names: Iterable[str]) -> None:
        """An object that is listed is durable."""

    def owner(self, claimant: str) -> str:
        """The id of the records that these objects belong to. If there is none, it becomes `claimant`, if given."""
        if claimant and not self.listing(_OWNER):
            self._put(_OWNER + claimant, b"")
        if (owner := min(self.listing(_OWNER), default="").removeprefix(_OWNER)) and owner == claimant:
            with contextlib.suppress(OSError):  # a bucket that takes no writes must still be read
                self._sign()
        return owner

    def _sign(self) -> None:
        if self._signature:
            own, signed = (
                f"{_SERVER}{self._signature.name}/{quote(self._signature.address, safe='')}",
                self.listing(_SERVER),
            )
            if own not in signed:
                self._put(own, b"")
            for name in signed.keys() - {own}:
                self.delete(name)

    def free_bytes(self) -> None:
        return None
