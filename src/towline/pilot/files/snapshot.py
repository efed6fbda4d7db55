"""What a cut stores of the files."""

from collections.abc import Sequence

from towline.protocol.base import Digest
from towline.store.api import Reader, Writer


async def merge(parts: Sequence[Digest], reader: Reader, writer: Writer) -> Digest:
    """The working directory as one tree, from what every node stored at one cut, in the order of the nodes."""
    raise NotImplementedError
