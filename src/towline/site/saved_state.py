"""What an agent keeps on disk. Losing it costs time but no promise: proxies and the queue tell the rest again."""

import logging
from pathlib import Path

import msgspec
from blake3 import blake3

from towline.host.disk import replace_file
from towline.protocol.base import Endpoint, JobId, Record, Refusal, Versioned
from towline.protocol.providers import PilotRequest
from towline.protocol.site import Ailment
from towline.protocol.versions import check_version

SAVED_STATE_VERSION = 2
MAX_SAVED_STATE_BYTES = 32 << 20
MAX_JOBS_REMEMBERED = 20_000
_CHECKSUM_KEY = b',"checksum":'
_DAMAGED = "damaged"

log = logging.getLogger(__name__)


class KnownNode(Record):
    instance: str
    endpoint: Endpoint
    slots: int
    memory_bytes: int
    cpu: int  # index in `SavedState.cpus`
    host_name: str = ""
    ailment: Ailment | None = None


class KnownPilot(Record):
    request: PilotRequest
    nodes: list[KnownNode] = []  # empty until it runs


class SavedState(Record):
    version: int = SAVED_STATE_VERSION
    takeovers: int = msgspec.field(default=0, name="reign")  # how often an agent of this site has begun to act
    highest_term: int = 0
    highest_promise: int = 0
    records_id: str = ""  # of the records that these numbers count in
    spent_slot_s: float = 0.0  # of the site's budget, for records that come back from a backup
    spent_until_at: float = 0.0  # as in SiteLease
    highest_epochs: dict[JobId, int] = {}
    pilots: list[KnownPilot] = []
    cpus: list[list[str]] = []  # the distinct sets of flags


def encode_saved_state(saved: SavedState) -> bytes:
    """The last field is a checksum of the others. A wrong term or epoch here would halt the coordinator."""
    fields = msgspec.json.encode(saved).removesuffix(b"}")
    return fields + _checksum_field(fields)


def _checksum_field(fields: bytes) -> bytes:
    return b'%s"%s"}' % (_CHECKSUM_KEY, blake3(fields).hexdigest(8).encode())


def decode_saved_state(data: bytes, source: str) -> SavedState:
    if len(data) > MAX_SAVED_STATE_BYTES:
        raise Refusal(f"{source} is too large to be an agent's saved state", _DAMAGED)
    fields, has_checksum, _ = data.rpartition(_CHECKSUM_KEY)
    if has_checksum and data != fields + _checksum_field(fields):
        raise Refusal(f"{source} is damaged (its checksum is wrong)", _DAMAGED)
    try:
        names = msgspec.json.decode(data, type=dict[str, msgspec.Raw]).keys()
        check_version(source, msgspec.json.decode(data, type=Versioned).version, SAVED_STATE_VERSION)
        if not has_checksum and names - set(SavedState.__struct_encode_fields__):  # the first release wrote none
            raise Refusal(f"{source} is damaged (its checksum is missing)", _DAMAGED)
        saved = msgspec.json.decode(data, type=SavedState)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Refusal(f"{source} is damaged ({error})", _DAMAGED) from None
    if any(not 0 <= node.cpu < len(saved.cpus) for pilot in saved.pilots for node in pilot.nodes):
        raise Refusal(f"{source} is damaged (a node names an unknown CPU)", _DAMAGED)
    return saved


def load_saved_state(path: Path) -> SavedState:
    """A damaged file counts as a lost one. One that cannot be read raises OSError."""
    try:
        with path.open("rb") as file:
            return decode_saved_state(file.read(MAX_SAVED_STATE_BYTES + 1), str(path))
    except FileNotFoundError:
        return SavedState()
    except Refusal as refusal:
        if refusal.code != _DAMAGED:
            raise
        log.error("%s; the agent will learn its state again", refusal)
        return SavedState()


def write_saved_state(path: Path, saved: SavedState) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    replace_file(path, encode_saved_state(saved))


def merge_saved_states(own: SavedState, acting: SavedState) -> SavedState:
    """The acting agent knows the pilots best, but it may have started from an older disk."""
    if own.records_id and acting.records_id not in ("", own.records_id):
        return acting  # the standby's disk was another deployment's
    epochs = {job: max(epoch, own.highest_epochs.get(job, 0)) for job, epoch in acting.highest_epochs.items()}
    epochs = dict(list((own.highest_epochs | epochs).items())[-MAX_JOBS_REMEMBERED:])
    term, promise = max(own.highest_term, acting.highest_term), max(own.highest_promise, acting.highest_promise)
    records_id = acting.records_id or own.records_id
    newer = max(own, acting, key=lambda each: (each.highest_term, each.spent_slot_s))
    return msgspec.structs.replace(
        acting,
        highest_term=term,
        highest_promise=promise,
        highest_epochs=epochs,
        records_id=records_id,
        spent_slot_s=newer.spent_slot_s,
        spent_until_at=newer.spent_until_at,
    )
