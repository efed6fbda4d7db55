"""How a store server has a node fetch a part of a copy for it. `store/server/copies/carriers.py` has the rules."""

from typing import Annotated

import msgspec

from towline.protocol.base import Digest, Message, Record
from towline.protocol.transfers import Bulk

MAX_WANTED = 4096  # in one request


class Way(Record):
    """To a server of another site."""

    site: str
    server: Annotated[int, msgspec.Meta(ge=0)]
    bulk: Bulk


class Connect(Message):
    way: Way
    count: int


class FetchInto(Message):
    way: Way
    digests: list[Digest]
    pack: Annotated[str, msgspec.Meta(pattern=r"\Ap-[^/]+/[0-9]+\.pack\Z")]  # in the server's `chunks` directory


class FinishPack(Message):
    pack: str


class Errand(Record):
    number: int
    work: Connect | FetchInto | FinishPack


class Done(Record):
    number: int
    fetched: list[Digest] = []  # for FetchInto: those that have come, had the right hash, and were written
    table_hash: bytes = b""  # for FinishPack, once the file is synced and closed


class Carry(Message):
    """From a node. -> list[Errand], once there are any, or after a while. Only one is under way for a `carrier`."""

    carrier: Annotated[str, msgspec.Meta(max_length=64)]


class Carried(Message):
    """From a node. -> None. It says which more chunks the node waits for, and which errands it has done."""

    carrier: Annotated[str, msgspec.Meta(max_length=64)]
    wanted: Annotated[list[Digest], msgspec.Meta(max_length=MAX_WANTED)] = []
    done: list[Done] = []
