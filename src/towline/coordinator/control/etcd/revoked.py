"""The list of revoked certificates that a replica's etcd reads.

etcd knows only serial numbers, and the authority's list may lack one that an earlier release drew at random. So the
replica remembers those of the coordinators that it has met, and adds each once its holder is revoked.
"""

import contextlib
import logging
from pathlib import Path

import msgspec

from towline.host.disk import replace_file
from towline.net.credentials import list_for_etcd
from towline.net.revocation import Revocations, is_random
from towline.protocol.identity import Identity

log = logging.getLogger(__name__)


class RevokedList:
    def __init__(self, directory: Path, revocations: Revocations) -> None:
        self.file, self._met_file = directory / "revoked.crl", directory / "serials.json"
        self._revocations = revocations
        self._met: dict[int, Identity] = {}  # by serial number
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeError):
            self._met = msgspec.json.decode(self._met_file.read_bytes(), type=dict[int, Identity])
        revocations.on_change.append(self.write)
        revocations.on_meeting.append(self._meet)

    def _meet(self, holder: Identity, serial: int) -> None:
        if holder.role == "coordinator" and serial not in self._met and is_random(holder, serial):
            self._met[serial] = holder
            self.write()

    def write(self) -> None:
        known, met = self._revocations, self._met
        serials = known.serials.union(serial for serial, holder in met.items() if known.is_revoked(holder, serial))
        try:
            replace_file(self.file, list_for_etcd(serials))
            if met:
                replace_file(self._met_file, msgspec.json.encode(met))
        except OSError as error:
            log.error("etcd cannot be told of revoked credentials: %s", error)
