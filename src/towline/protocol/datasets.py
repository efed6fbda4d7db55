"""What a client, the stores and a job's nodes tell each other about `--dataset`. docs/datasets.md has the rules.

1. The client has one server of each site that holds the dataset *survey* it: list it, and hash what has changed.
2. It joins the sites' lists. For each file that too few sites have, it has a holder write the content to the stores.
3. It stores the joined list as a manifest, which is made durable with the inputs. That fixes the job's version.
   For a job that takes its version from another, the coordinator repeats the survey:
   `coordinator/state/chains/recounts.py`.
4. A node shows those files among the job's own, and asks its site's server for each piece that a process reads.
"""

from typing import Annotated

import msgspec

from towline.protocol.base import Digest, Message, Record
from towline.protocol.jobs import Stored

MAX_DATASETS = 16  # of one job

_Name = Annotated[str, msgspec.Meta(max_length=64)]


class Listed(msgspec.Struct, array_like=True, gc=False):
    """One name in a dataset. In a list, parents come first."""

    path: bytes  # from the dataset's top, and starting with a slash. Empty for the top itself
    mode: int  # with the type. 0: it cannot be used, and `content` says why
    mtime_ns: int = 0
    size_bytes: int = 0
    content: bytes = b""  # a link's text, or a file's raw digest: see store/datasets/addresses.py


class Survey(Record):
    hashed_bytes: int = 0
    to_hash_bytes: int = 0
    list_id: str = ""  # set once the survey has ended
    content_id: str = ""  # equal for lists that differ only in their times and modes
    pages: int = 0
    may_remember: bool = True  # otherwise its file system makes each survey hash everything again
    holders: list[str] = []  # all the sites of the dataset, by that server's deployment.toml


class SurveyDataset(Message):
    """-> Survey, once it has ended or a second has passed. Repeat it with the same ticket until it has a `list_id`.

    A new ticket gets a survey that begins after it came. That goes on even if the caller leaves.
    """

    name: _Name
    ticket: _Name
    hashes: bool = True  # otherwise no file has a `content`
    only: Stored | None = None  # a version's manifest. Other names are left out, and files of other sizes not hashed


class ListDataset(Message):
    """To the server that made the survey. -> bytes: a page, for `decode_listed`."""

    list_id: _Name
    page: Annotated[int, msgspec.Meta(ge=0)]


class ReadDataset(Message):
    """-> None, followed by the piece. It is refused as `moved` if no place that was asked has a sound copy."""

    name: _Name
    path: bytes
    number: Annotated[int, msgspec.Meta(ge=0, le=1 << 32)]
    digest: Annotated[Digest, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    only_there: bool = False  # otherwise the server also asks other sites, and keeps what they send
