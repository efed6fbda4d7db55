"""Mutual authentication on a fresh socket.

1. The two ends run a TLS 1.3 handshake, each showing a certificate from the deployment's authority.
2. Inside TLS the caller sends a Greeting, and the other end an Answer. Each holds a random key for its direction.
   If their lists of revoked credentials differ, the newer is passed on in between.
3. TLS is dropped. The bare socket can now be spliced by a gateway, or carry frames sealed with those keys.

Every flight has a length in front, so that neither end reads past the handshake.
"""

import asyncio
import functools
import logging
import secrets
import socket
import ssl
from typing import Annotated, Any, Literal, TypeVar

import msgspec

from towline.host.home import Home
from towline.host.threads import ThreadPool
from towline.net.link import Link
from towline.net.revocation import revocations_of
from towline.net.sockets import closed_on_error, receive_exactly
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.identity import Identity
from towline.protocol.transfers import Bulk

log = logging.getLogger(__name__)

WIRE_VERSION = 6  # a release that changes any message raises it, and ends that differ in it refuse each other
_MAX_FLIGHT_BYTES = 8192
_MAX_TRUSTED_FLIGHT_BYTES = 65535
_KEY_BYTES = 32
Key = Annotated[bytes, msgspec.Meta(min_length=_KEY_BYTES, max_length=_KEY_BYTES)]
T = TypeVar("T")
_threads = ThreadPool(4, "handshakes")  # made on demand


class Unreachable(ConnectionError):
    """The route works, but its far end does not answer, so another route would not help."""


class Revoked(Unreachable):
    """The caller's own credential has been revoked."""


class OtherRelease(ConnectionError):
    """The two ends run different releases of Towline."""


class Request(msgspec.Struct, frozen=True):
    """What the caller wants of the connection.

    With `talk`, it wants to talk to the daemon that it dialled. Each other kind is followed by a second handshake on
    the same socket. With `relay`, that is with `target`, through the gateway that was dialled. With `introduce`, it is
    with whoever the calling gateway relays for. With `spare`, it comes some time later and in the other direction,
    because the caller is a gateway that cannot be dialled.
    """

    kind: Literal["talk", "relay", "introduce", "spare"] = "talk"
    target: Endpoint | None = None
    via: int = 0
    bulk: Bulk | None = None  # of a relay
    is_shared: bool = False  # of a talk, as in Link


class Greeting(msgspec.Struct):
    version: int
    key: Key
    request: Request
    list_number: int = 0


class Answer(msgspec.Struct):
    key: Key
    refusal: str | None = None
    final: bool = False  # see Unreachable
    revoked: bool = False
    # If set, another Answer follows. This holds a newer list, or is empty to ask for the caller's.
    revocations: bytes | None = None
    version: int = 2  # that of the releases up to `eda2cb8`, which state none here
    is_roundabout: bool = False  # of a relay, as in Link


_answer = functools.partial(Answer, key=bytes(_KEY_BYTES), version=WIRE_VERSION)
_warn_once = functools.lru_cache(maxsize=1024)(log.warning)


def _other_release(own: Identity, peer: Identity, peers_version: int) -> OtherRelease:
    earlier, later = (peer, own) if peers_version < WIRE_VERSION else (own, peer)
    return OtherRelease(
        f"{earlier} runs an earlier release of Towline than {later}, and all daemons, pilots and clients must run the"
        " same one. To upgrade: hold all jobs, run `towline down` on every host, install the later release there and"
        " for each user, run `towline up`, and release the jobs"
    )


class Credential:
    """One identity's key, ready for either end of a handshake."""

    def __init__(self, home: Home, identity: Identity) -> None:
        self.calling = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.answering = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.answering.num_tickets = 0
        for context in (self.calling, self.answering):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.check_hostname = False  # callers check the Identity instead
            context.verify_mode = ssl.CERT_REQUIRED
            try:
                context.load_verify_locations(home.authority)
                context.load_cert_chain(home.credential(identity))
            except OSError as error:
                raise Refusal(f"cannot load {home.credential(identity)} with {home.authority}: {error}") from None
        self.identity, self.revocations = identity, revocations_of(home)


def serial_of(certificate: Any) -> int:
    return int(certificate["serialNumber"], 16)


def identify(certificate: Any) -> Identity:
    """The identity in a verified certificate, given in the form that `ssl` returns."""
    subject = dict(field for part in certificate["subject"] for field in part)
    return Identity(subject["organizationalUnitName"], subject["commonName"], subject.get("localityName", ""))


class _Tls:
    def __init__(self, sock: socket.socket, credential: Credential, *, server: bool) -> None:
        self.sock, self.identity, self.revocations = sock, credential.identity, credential.revocations
        self._max_flight_bytes = _MAX_FLIGHT_BYTES
        context = credential.answering if server else credential.calling
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=server)

    async def negotiate(self) -> Identity:
        if self._tls.server_side:
            await self._fill()
        while True:
            try:
                await self._shake_hands()
                break
            except ssl.SSLWantReadError:
                await self._flush()
                await self._fill()
            except ssl.SSLError as error:
                await self._flush()  # the alert tells the other end why
                raise ConnectionError(f"the other end is not of this deployment ({error.reason})") from None
        self._max_flight_bytes = _MAX_TRUSTED_FLIGHT_BYTES
        return identify(self._tls.getpeercert())

    async def _shake_hands(self) -> None:
        """A step takes milliseconds. Where thousands dial, it is taken in a thread, and so holds up nothing else."""
        if self.identity.role in ("store", "gateway"):
            await asyncio.get_running_loop().run_in_executor(_threads, self._tls.do_handshake)
        else:
            self._tls.do_handshake()

    def admits_peer(self) -> bool:
        certificate = self._tls.getpeercert()
        return self.revocations.admits(self.sock, identify(certificate), serial_of(certificate))

    def learn(self, revocations: bytes) -> None:
        try:
            self.revocations.learn(revocations)
        except ValueError as error:
            raise ConnectionError(f"the other end sent a false list of revoked credentials: {error}") from None

    async def write(self, message: msgspec.Struct | bytes) -> None:
        self._tls.write(msgspec.msgpack.encode(message))
        await self._flush()

    async def read(self, shape: type[T]) -> T:
        if not self._incoming.pending:
            await self._fill()
        try:
            data = self._tls.read(_MAX_TRUSTED_FLIGHT_BYTES)
            while data and self._incoming.pending and (more := self._tls.read(_MAX_TRUSTED_FLIGHT_BYTES)):
                data += more
            return msgspec.msgpack.decode(data, type=shape)
        except (ssl.SSLError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise ConnectionError(f"the handshake failed: {error}") from None

    async def _flush(self) -> None:
        if flight := self._outgoing.read():
            await asyncio.get_running_loop().sock_sendall(self.sock, len(flight).to_bytes(2, "big") + flight)

    async def _fill(self) -> None:
        size = int.from_bytes(await receive_exactly(self.sock, 2), "big")
        if not 0 < size <= self._max_flight_bytes:
            raise ConnectionError("the other end does not speak Towline's protocol")
        self._incoming.write(await receive_exactly(self.sock, size))


class Callee:
    """An end that has shown who it is, and that it is awake, but has not yet been asked for anything."""

    def __init__(self, tls: _Tls, peer: Identity) -> None:
        self._tls, self.peer = tls, peer

    async def ask(self, request: Request) -> Link:
        with closed_on_error(self._tls.sock) as sock:
            key = secrets.token_bytes(_KEY_BYTES)
            tls = self._tls
            await tls.write(Greeting(WIRE_VERSION, key, request, tls.revocations.number))
            if (answer := await tls.read(Answer)).version != WIRE_VERSION:
                raise _other_release(tls.identity, self.peer, answer.version)
            if answer.revocations is not None:
                if answer.revocations:
                    tls.learn(answer.revocations)
                else:
                    await tls.write(tls.revocations.data)
                answer = await tls.read(Answer)
            if answer.revoked:
                raise Revoked(answer.refusal)
            if answer.refusal is not None:
                raise (Unreachable if answer.final else ConnectionError)(answer.refusal)
            return Link(
                sock, self.peer, key, answer.key, is_shared=request.is_shared, is_roundabout=answer.is_roundabout
            )

    def close(self) -> None:
        self._tls.sock.close()


async def call(sock: socket.socket, credential: Credential) -> Callee:
    with closed_on_error(sock):
        tls = _Tls(sock, credential, server=False)
        peer = await tls.negotiate()
        if not tls.admits_peer():
            raise ConnectionError(f"the credential that {peer} shows has been revoked")
        return Callee(tls, peer)


class Caller:
    """An authenticated caller that waits to be welcomed or refused."""

    def __init__(self, tls: _Tls, peer: Identity, greeting: Greeting) -> None:
        self._tls, self._key = tls, greeting.key
        self.peer, self.request = peer, greeting.request

    async def welcome(self, *, is_roundabout: bool = False) -> Link:
        key = secrets.token_bytes(_KEY_BYTES)
        await self._tls.write(_answer(key=key, is_roundabout=is_roundabout))
        return Link(self._tls.sock, self.peer, key, self._key, is_shared=self.request.is_shared)

    async def refuse(self, reason: str, *, final: bool) -> None:
        await self._tls.write(_answer(refusal=reason[:1000], final=final))
        self._tls.sock.close()


async def answer(sock: socket.socket, credential: Credential) -> Caller:
    tls = _Tls(sock, credential, server=True)
    peer = await tls.negotiate()
    greeting = await tls.read(Greeting)
    caller = Caller(tls, peer, greeting)
    if greeting.version != WIRE_VERSION:
        error = _other_release(credential.identity, peer, greeting.version)
        _warn_once(f"a connection is refused: {error}")
        # An earlier release's client takes any other refusal for an outage, and shows it only after half a minute.
        await tls.write(_answer(refusal=str(error), revoked=peer.is_person))
        raise error
    if not tls.admits_peer():
        reason = f"this credential of {peer} has been revoked; an admin can issue another"
        await tls.write(_answer(refusal=reason, revoked=True))
        raise ConnectionError(reason)
    if greeting.list_number < tls.revocations.number:
        await tls.write(_answer(revocations=tls.revocations.data))
    elif greeting.list_number > tls.revocations.number:
        await tls.write(_answer(revocations=b""))
        tls.learn(await tls.read(bytes))
    return caller
