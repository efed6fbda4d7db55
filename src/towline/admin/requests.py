"""What `add-site` and `apply` ask of a site. Both ends are the same release, so these may change freely.

Requests and replies are lines of JSON on the stdin and stdout of `at_site.py`. Only `Applied` is stored.
"""

import msgspec

from towline.protocol.deployment import Config

READY = b"towline-takes-requests\n"  # the site's first words, after any of the account's start-up files


class Applied(msgspec.Struct):
    """`applied.json` in a site's home: what its daemons were last started with."""

    release: str
    generation: list[int]  # the protocol level and the handshake's version, which later releases only raise
    settings: str | None  # a digest of those that matter there. None while they are being changed


class _Request(Config, tag=True):
    pass


class Inspect(_Request):
    """Checks that the site can be changed on each of these hosts. Replies with its `Applied`, if any."""

    hosts: list[str]
    is_upgrading: bool = False


class Survey(_Request):
    """Replies with a `Surveyed`, and answers with `token` on the gateways' ports until `StopListening`."""

    provider: str | None
    partition: str | None
    qos: str | None
    host: str | None
    port: int | None
    taken: list[str]  # addresses of other sites, whose daemons may be down
    token: str


class Surveyed(Config):
    provider: str
    settings: str  # lines for the site's table
    provider_settings: dict[str, str]
    host: str  # as its own nodes know it
    address: str  # of `host`
    ssh_address: str | None  # at which ssh reached it
    port: int


class StopListening(_Request):
    pass


class Reach(_Request):
    """Replies with those of the addresses that take a connection from the site, and then send `token`."""

    addresses: list[str]
    token: str = ""


class TrySsh(_Request):
    via: str


class Update(_Request):
    """Takes the files, and has the daemons run with them. They restart unless `applied` is what they run with."""

    files: dict[str, bytes]
    applied: Applied
    is_upgrading: bool = False
    awaits_vote: bool = False  # the reply waits until the site's coordinator replica votes again


class Stop(_Request):
    """Stops the daemons until an `Update` for an upgrade, and cancels the site's pilots."""

    leaves_with: bytes | None = None  # the deployment.toml that no longer has the site. Any `Update` may follow that


class CheckHost(_Request):
    """Replies with what `doctor` finds of the site's disks and queue."""


Request = CheckHost | Inspect | Survey | StopListening | Reach | TrySsh | Update | Stop


class Reply(Config):
    value: msgspec.Raw = msgspec.Raw(b"null")
    refusal: str | None = None
