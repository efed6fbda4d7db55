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
    from_turn: int = 0  # daemons in batch jobs have those settings only from this turn on


class _Request(Config, tag=True):
    pass


class Inspect(_Request):
    """Checks that the site could take these files, and be restarted on each of these hosts. -> `Inspected`."""

    hosts: list[str]
    files: dict[str, bytes]


class Inspected(Config):
    applied: Applied | None
    is_stopped_for_upgrade: bool
    has_new_keys: bool  # the files replace a credential, as after `revoke`
    file: bytes | None = None  # the deployment.toml that it runs with, or last ran with
    is_running: bool = False
    has_coordinator: bool = False
    leaves_data: bool = False  # the new file gives up a store whose data may still be there
    can_go_back: bool = True  # False if it gives up one that is gone, as after its folder was moved
    failed_store: str = ""  # in words, if one that it is to keep would not start again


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


class Reserve(_Request):
    """For daemons in batch jobs: replies whether a job now stands by to run them. What runs is left alone."""

    file: bytes  # the deployment.toml that says how to queue it


class Start(_Request):
    """Starts the daemons that are down, with the release and the files that they last ran with."""


class Update(_Request):
    """Has the daemons run with these files. They restart unless `applied` is what they run with. -> `Updated`."""

    files: dict[str, bytes]
    applied: Applied
    awaits_vote: bool = False  # the reply waits until the site's coordinator replica votes again
    needs_route: bool = False  # it is refused if the daemons' batch job runs, and reaches no other site


class Updated(Config):
    is_queued: bool  # the daemons get the files with a batch job that has yet to start. One that runs goes on till then
    warnings: list[str]  # of work that could not be saved


class Stop(_Request):
    """Stops the daemons until an `Update` for an upgrade, and cancels the site's pilots."""

    leaves_with: bytes | None = None  # the deployment.toml that no longer has the site. Any `Update` may follow that


class CheckHost(_Request):
    """Replies with what `doctor` finds of the site's disks and queue."""


Request = CheckHost | Inspect | Survey | StopListening | Reach | TrySsh | Reserve | Start | Update | Stop


class Reply(Config):
    value: msgspec.Raw = msgspec.Raw(b"null")
    refusal: str | None = None
