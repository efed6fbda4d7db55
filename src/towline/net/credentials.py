"""The deployment's certificate authority, and the credentials that it issues.

A certificate's subject is an Identity. Its dates are set so wide that no step of a wall clock can invalidate it.

Its serial number follows from that identity and from how many of its credentials are revoked. So a home that was put
back from a backup can revoke one that was issued since.
"""

import contextlib
import datetime
import ipaddress
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from towline.host.disk import replace_file
from towline.host.home import Home
from towline.net.revocation import MAX_REVOKED, SERIAL_BYTES, is_random, list_file, revocations_of, serials_of
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.identity import Identity, Role

TLS_NAME = "towline"  # in every certificate, for libraries that insist on a host name
_PEM = serialization.Encoding.PEM
_AUTHORITY_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "Towline authority")])
_NAME_ROLE_SITE = (NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.LOCALITY_NAME)
_FIRST_DAY, _LAST_DAY = datetime.datetime(1970, 1, 1), datetime.datetime(9999, 12, 31)


def daemon_identities(deployment: Deployment) -> Iterator[Identity]:
    for index, coordinator in enumerate(deployment.coordinators):
        yield Identity("coordinator", str(index), coordinator.site)
    for name, site in deployment.sites.items():
        yield Identity("proxy", "node", name)
        yield from (Identity("agent", str(index), name) for index in range(len(site.agents)))
        yield from (Identity("gateway", str(index), name) for index in range(len(site.gateways)))
        yield from (Identity("store", str(index), name) for index in range(len(site.stores)))


def issue_all(home: Home, admin: str = "admin") -> None:
    """Creates whichever are missing of the authority, each daemon's credential, and the admin's.

    A coordinator's that lacks one of its hosts is issued again. It keeps its serial number, so both are revoked as one.
    """
    if not home.authority.exists():
        create_authority(home)
    for identity in (*daemon_identities(home.deployment), Identity("admin", admin)):
        if not home.credential(identity).exists():
            issue(home, identity, _hosts(home.deployment, identity))
        elif unnamed_hosts(home, identity):
            issue(home, identity, _hosts(home.deployment, identity), _read(home.credential(identity))[1])


def unnamed_hosts(home: Home, identity: Identity) -> list[str]:
    """Those that deployment.toml gives the daemon, and that its certificate lacks."""
    if not (hosts := _hosts(home.deployment, identity)):
        return []
    file = home.credential(identity)
    try:
        certificate = x509.load_pem_x509_certificate(file.read_bytes())
    except ValueError:
        raise Refusal(f"{file} is damaged: remove it, and run `towline init` where that first ran") from None
    named = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return [host for host in hosts if _host_name(host) not in list(named)]


def create_authority(home: Home) -> None:
    home.credentials.mkdir(mode=0o700, parents=True, exist_ok=True)
    key = ec.generate_private_key(ec.SECP256R1())
    usage = x509.KeyUsage(
        False, False, False, False, False, True, True, False, False
    )  # signs certificates and their revocations
    certificate = (
        _certificate(_AUTHORITY_NAME, _AUTHORITY_NAME, key, x509.random_serial_number())
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    replace_file(home.authority.with_suffix(".key"), _key_bytes(key))
    replace_file(home.authority, certificate.public_bytes(_PEM), 0o644)


def issue(home: Home, identity: Identity, hosts: Iterable[str] = (), serial: int | None = None) -> Path:
    """Writes the identity's key and certificate to one file, which it returns."""
    if not re.fullmatch(r"\w[\w.@-]{0,63}", identity.name):
        raise Refusal(f"{identity.name!r} cannot name a credential: use up to 64 letters, digits and . _ @ -")
    signer, authority = _load_authority(home)
    fields = dict(zip(_NAME_ROLE_SITE, (identity.name, identity.role, identity.site), strict=True))
    subject = x509.Name([x509.NameAttribute(oid, value) for oid, value in fields.items() if value])
    key = ec.generate_private_key(ec.SECP256R1())
    both_ends = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    certificate = (
        _certificate(subject, authority.subject, key, serial or _current_serial(home, identity))
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName([_host_name(host) for host in (TLS_NAME, *hosts)]), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False)
        .add_extension(both_ends, critical=False)
        .sign(signer, hashes.SHA256())
    )
    replace_file(home.credential(identity), _key_bytes(key) + certificate.public_bytes(_PEM))
    return home.credential(identity)


def _current_serial(home: Home, identity: Identity) -> int:
    revoked = revocations_of(home).serials
    return next(serial for serial in serials_of(identity) if serial not in revoked)


def _read(file: Path) -> tuple[Identity, int]:
    certificate = x509.load_pem_x509_certificate(file.read_bytes())
    fields = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    name, role, site = (fields.get(oid, "") for oid in _NAME_ROLE_SITE)
    return Identity(cast(Role, role), name, site), certificate.serial_number


def held(home: Home) -> list[Identity]:
    """Everybody whose key is in this home."""
    found = []
    for file in sorted(home.credentials.glob("*.pem")):
        with contextlib.suppress(ValueError):  # a file of the operator's own
            if home.credential(identity := _read(file)[0]) == file:
                found.append(identity)
    return found


def is_revoked(home: Home, identity: Identity) -> bool:
    return revocations_of(home).is_revoked(identity, _read(home.credential(identity))[1])


def replace_revoked(home: Home, identities: Iterable[Identity]) -> None:
    """A home from a backup may hold credentials that were revoked since. Each new one gets its successor's number."""
    for identity in identities if revocations_of(home).serials else ():
        with contextlib.suppress(ValueError):  # whoever uses a damaged file is told so
            if is_revoked(home, identity):
                issue(home, identity, _hosts(home.deployment, identity))


def drew_serials_at_random(home: Home) -> bool:
    """Whether a release that did so has issued credentials under this authority. Each is held still, or revoked."""
    if any(serial >> 8 * SERIAL_BYTES for serial in revocations_of(home).serials):  # nearly all of those are longer
        return True
    return any(is_random(*_read(home.credential(identity))) for identity in held(home))


def revoke(home: Home, files: Iterable[Path], unheld: Iterable[Identity] = ()) -> None:
    """Adds the credentials in these files to the home's list, and then removes the files.

    One that is revoked already has been replaced behind this home's back, so its successor is added instead.
    For each of `unheld` it adds the credential that may have been issued behind this home's back.
    """
    signer, authority = _load_authority(home)
    known = revocations_of(home)
    found = {file: _read(file) for file in files}
    added = [
        _current_serial(home, holder) if known.is_revoked(holder, serial) else serial
        for holder, serial in found.values()
    ]
    added += (_current_serial(home, holder) for holder in unheld)
    # The holder of one random serial number may have others.
    added += (next(serials_of(holder)) for holder, serial in found.values() if is_random(holder, serial))
    if len(serials := known.serials.union(added)) > MAX_REVOKED:
        raise Refusal(f"at most {MAX_REVOKED:,} credentials can be revoked: replace them all, as operations.md says")
    data = _revocation_list(authority.subject, signer, known.highest_number + 1, serials)
    replace_file(list_file(home), data)
    known.learn(data)
    for file in found:
        file.unlink()


def list_for_etcd(serials: Iterable[int]) -> bytes:
    """etcd wants a list from its start, and does not check who signed it."""
    return _revocation_list(_AUTHORITY_NAME, ec.generate_private_key(ec.SECP256R1()), 0, serials)


def _revocation_list(issuer: x509.Name, key: ec.EllipticCurvePrivateKey, number: int, serials: Iterable[int]) -> bytes:
    entries = [x509.RevokedCertificateBuilder(serial, _FIRST_DAY).build() for serial in sorted(serials)]
    builder = x509.CertificateRevocationListBuilder(issuer, _FIRST_DAY, _LAST_DAY, [], entries)
    signed = builder.add_extension(x509.CRLNumber(number), critical=False).sign(key, hashes.SHA256())
    return signed.public_bytes(serialization.Encoding.DER)


def _load_authority(home: Home) -> tuple[ec.EllipticCurvePrivateKey, x509.Certificate]:
    try:
        signer = serialization.load_pem_private_key(home.authority.with_suffix(".key").read_bytes(), None)
    except FileNotFoundError:
        raise Refusal(
            f"{home.path} lacks the authority's key: issue and revoke credentials where `towline init` ran"
        ) from None
    assert isinstance(signer, ec.EllipticCurvePrivateKey)
    return signer, x509.load_pem_x509_certificate(home.authority.read_bytes())


def _hosts(deployment: Deployment, identity: Identity) -> list[str]:
    """etcd and browsers check host names, so a coordinator's certificate has those that they use."""
    if identity.role != "coordinator":
        return []
    config = deployment.coordinators[int(identity.name)]
    addresses = (each for each in (config.etcd_peer, config.etcd_client, config.web) if each and "unix:" not in each)
    return sorted({"127.0.0.1", *(address.rpartition(":")[0].strip("[]") for address in addresses)})


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, serial: int
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=serial,
        not_valid_before=_FIRST_DAY,
        not_valid_after=_LAST_DAY,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _key_bytes(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
