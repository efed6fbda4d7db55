"""The certificates that the authority has withdrawn, as one process knows them.

The list is an X.509 CRL, signed and numbered by the authority, so anyone may pass it on: in every handshake the end
with the newer list gives it to the other. A process that learns of one keeps it in its home, and cuts its connections
to the holders that it names.

An authority's home that is put back from a backup signs lists that lack some entries. Such a list never replaces one
that has them. The process refuses the holders in both, until `towline revoke` has signed their union.

An export from such a home also overwrites a site's list, so each home keeps a second copy, which no export has.

Earlier releases drew serial numbers at random, so no list may be able to name theirs. Such a certificate is revoked
together with the first of its holder's `serials_of`.
"""

import contextlib
import functools
import itertools
import logging
import socket
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path

from blake3 import blake3

from towline.host.disk import replace_file
from towline.host.home import Home
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

log = logging.getLogger(__name__)

MAX_REVOKED = 1000
SERIAL_BYTES = 19
MAX_LIST_BYTES = 60_000  # what one flight of a handshake holds

_peers: weakref.WeakKeyDictionary[socket.socket, set[tuple[Identity, int]]] = weakref.WeakKeyDictionary()


def list_file(home: Home) -> Path:
    return home.credentials / "revoked.crl"


def serials_of(identity: Identity) -> Iterator[int]:
    """Those of its credentials, in the order in which they are issued."""
    for count in itertools.count():
        yield int.from_bytes(
            blake3(repr((identity.role, identity.site, identity.name, count)).encode()).digest(SERIAL_BYTES)
        )


@functools.lru_cache(MAX_REVOKED)
def is_random(holder: Identity, serial: int) -> bool:
    return serial not in itertools.islice(serials_of(holder), MAX_REVOKED + 1)


def decode_list(data: bytes, authority: bytes) -> tuple[int, frozenset[int]]:
    """Returns its number and the serial numbers in it. Raises ValueError unless the authority signed it."""
    from cryptography import x509  # slow to import, and most deployments have no list
    from cryptography.hazmat.primitives.asymmetric import ec

    key = x509.load_pem_x509_certificate(authority).public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    try:
        if len(data) > MAX_LIST_BYTES or not (revoked := x509.load_der_x509_crl(data)).is_signature_valid(key):
            raise ValueError("this deployment's authority did not sign it")
    except x509.InvalidVersion as error:
        raise ValueError(str(error)) from None
    number = revoked.extensions.get_extension_for_class(x509.CRLNumber).value.crl_number
    return number, frozenset(entry.serial_number for entry in revoked)


class Revocations:
    def __init__(self, file: Path, authority: bytes) -> None:
        self._file, self._authority = file, authority
        self._second_file = file.with_suffix(".kept")
        self.number, self.data, self.serials = 0, b"", frozenset[int]()
        self.highest_number = 0  # of any list that it has seen
        self.lacks_some = False  # `data` does not list all of `serials`, or has not the highest number
        self._listed = frozenset[int]()
        self.on_change: list[Callable[[], object]] = []
        self.on_meeting: list[Callable[[Identity, int], object]] = []  # with each certificate that a peer shows
        with contextlib.suppress(OSError, ValueError):
            self._take(self._second_file.read_bytes())
        try:
            self._take(file.read_bytes())
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            raise Refusal(f"cannot use {file}: {error}. Copy it again from where `towline init` ran") from None
        with contextlib.suppress(OSError):  # a user's home may be read-only
            self._keep_in(self._second_file)

    def _keep_in(self, file: Path) -> None:
        """Many processes share a home, so the file may have a list that this one lacks."""
        try:
            number, serials = decode_list(file.read_bytes(), self._authority)
        except (FileNotFoundError, ValueError):
            number, serials = 0, frozenset()
        if number < self.number and serials <= self._listed:
            replace_file(file, self.data)

    def learn(self, data: bytes) -> None:
        """Raises ValueError if it is no list of this deployment."""
        if not self._take(data):
            return
        for sock, certificates in list(_peers.items()):
            if any(itertools.starmap(self.is_revoked, certificates)):
                with contextlib.suppress(OSError):
                    sock.shutdown(socket.SHUT_RDWR)
        try:
            self._keep_in(self._file)
            self._keep_in(self._second_file)
        except OSError as error:
            log.warning("cannot keep the list of revoked credentials, so a restart must learn it again: %s", error)
        for tell in self.on_change:
            tell()

    def is_revoked(self, holder: Identity, serial: int) -> bool:
        return serial in self.serials or (next(serials_of(holder)) in self.serials and is_random(holder, serial))

    def admits(self, sock: socket.socket, holder: Identity, serial: int) -> bool:
        """Whether the certificate is not revoked. If it is revoked later, the socket is shut down."""
        for tell in self.on_meeting:
            tell(holder, serial)
        if self.is_revoked(holder, serial):
            return False
        _peers.setdefault(sock, set()).add((holder, serial))
        return True

    def _take(self, data: bytes) -> bool:
        """Returns whether there was any news in it."""
        number, serials = decode_list(data, self._authority)
        if is_newer := number > self.number and serials >= self._listed:
            self.number, self.data, self._listed = number, data, serials
        names_more = not serials <= self.serials
        self.serials, self.highest_number = self.serials | serials, max(self.highest_number, number)
        self.lacks_some = (self._listed, self.number) != (self.serials, self.highest_number)
        return is_newer or names_more


class Inquiry(Revocations):
    """Claims to have no list, so that every peer sends its own, whatever its number. `known` learns them all."""

    def __init__(self, known: Revocations) -> None:
        self._known = known
        self.number, self.data, self.serials = 0, b"", known.serials
        self.on_meeting = known.on_meeting

    def learn(self, data: bytes) -> None:
        self._known.learn(data)


def never_cut(sock: socket.socket) -> None:
    _peers.pop(sock, None)


_shared = functools.cache(Revocations)


def revocations_of(home: Home) -> Revocations:
    """The list for that home, which all of this process's connections share."""
    return _shared(list_file(home), home.authority.read_bytes())
