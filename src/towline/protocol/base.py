"""Names and base types that all messages share.

Instants never cross a connection, because two hosts share no clock. Messages carry durations, such as `ends_in_s`.
"""

import msgspec

JobId = str  # decimal, counting from "1"
PilotId = str  # chosen before the request, and used as the pilot's name in the site's queue
Digest = str  # BLAKE3 of a chunk or manifest, as 64 hex digits


class Record(msgspec.Struct, kw_only=True):
    """Plain data. Subclasses may gain fields that have defaults without breaking older readers."""


class Versioned(msgspec.Struct):
    """The start of a stored record. It is decoded alone first, since the rest may be of a later release."""

    version: int


class Message(msgspec.Struct, kw_only=True, tag=True):
    """Something sent on a channel. Its class name is its tag on the wire."""


class Incarnation(msgspec.Struct, frozen=True, order=True):
    job: JobId
    epoch: int


class Endpoint(msgspec.Struct, frozen=True):
    """Where a daemon listens. `address` is `host:port` as seen inside `site`, or `unix:PATH`."""

    site: str
    address: str


class Refusal(Exception):
    """A request was understood and turned down. The text is for a person; `code` is for a program.

    Raised by a handler, it crosses the channel and is raised again in the caller.
    """

    def __init__(self, text: str, code: str = "refused") -> None:
        super().__init__(text)
        self.code = code
