"""Hands credentials out, in homes for sites and people, and revokes them."""

import contextlib
import getpass
from collections.abc import Sequence
from pathlib import Path

from towline.host.disk import replace_file
from towline.host.home import Home
from towline.host.services import Service, services
from towline.net import credentials, revocation_push
from towline.net.credentials import daemon_identities, issue, issue_all
from towline.net.network import Network
from towline.net.revocation import list_file, revocations_of
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

_TELL_LIMIT_S = 8.0


def export_site(home: Home, site: str, directory: Path) -> None:
    home.check_sites([site])
    issue_all(home, getpass.getuser())
    copy_site(home, site, directory)


def copy_site(home: Home, site: str, directory: Path) -> None:
    """From a home that holds the site's credentials already."""
    _export(home, [identity for identity in daemon_identities(home.deployment) if identity.site == site], directory)


def export_person(home: Home, person: Identity, directory: Path) -> None:
    if not home.credential(person).exists():
        issue(home, person)
    _export(home, [person], directory)


def _export(home: Home, identities: Sequence[Identity], directory: Path) -> None:
    copy = Home(directory)
    if copy.authority.exists() and copy.authority.read_bytes() != home.authority.read_bytes():
        raise Refusal(
            f"{copy.credentials} is another authority's: remove that folder alone, since the rest of {directory} may "
            "hold a site's data. Or name a new directory"
        )
    # A site may have had more daemons at an earlier export.
    own = [*identities, *(each for each in credentials.held(copy) if each.site and each.site == identities[0].site)]
    keys = {*copy.credentials.glob("*.pem"), *copy.credentials.glob("*.key")}
    if strays := sorted(keys.difference(map(copy.credential, own))):
        names = ", ".join(file.name for file in strays)
        raise Refusal(f"{copy.credentials} has keys that must not be handed on with it ({names}): name a new directory")
    with contextlib.suppress(OSError, ValueError):  # this home may be from a backup that is older than the copy
        revocations_of(home).learn(list_file(copy).read_bytes())
    credentials.replace_revoked(home, identities)
    copy.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    copy.credentials.mkdir(mode=0o700, exist_ok=True)
    revoked = [list_file(home)] if list_file(home).exists() else []
    for source in (home.file, home.authority, *revoked, *map(home.credential, identities)):
        replace_file(copy.path / source.relative_to(home.path), source.read_bytes())


def revoked_among(home: Home, daemons: Sequence[Service]) -> list[Service]:
    with contextlib.suppress(OSError, ValueError, Refusal):  # a daemon says better what is wrong with its files
        if revocations_of(home).serials:
            return [each for each in daemons if credentials.is_revoked(home, each.identity)]
    return []


def holders_named(home: Home, name: str) -> list[Identity]:
    """The identities in this home that match `name`, a person's name or a credential's file name without `.pem`.

    That includes daemons which have left deployment.toml, since their hosts may come back. A person has both roles,
    since a home from a backup may not know of one.
    """
    held = credentials.held(home)
    if exact := [each for each in held if str(each) == name]:
        return exact
    found = [Identity("admin", name), Identity("user", name)]
    if not any(each in held for each in found):
        raise Refusal(
            f"{home.credentials} has no credential of {name!r}. It has: {', '.join(map(str, held))}. If this home is "
            "from a backup that is older than that person's credential, `add-user` them again, and then revoke them"
        )
    return found


def etcd_may_still_admit(home: Home, holders: Sequence[Identity]) -> bool:
    """etcd admits coordinators, and refuses one only by a serial number that is on its list.

    If an earlier release drew those at random, the holder may have a credential whose number this home never had.
    """
    return any(each.role == "coordinator" for each in holders) and credentials.drew_serials_at_random(home)


async def learn_revocations(home: Home) -> dict[Service, str]:
    """Learns every daemon's list, since this home's may be from a backup. Returns the silent ones, with reasons."""
    daemons, unheard = services(home.deployment), dict[Service, str]()
    for admin in (each for each in home.people() if each.role == "admin"):  # no daemon answers one who was revoked
        if len(unheard := await revocation_push.ask(Network(home, admin), daemons, _TELL_LIMIT_S)) < len(daemons):
            break
    return unheard


async def revoke(home: Home, holders: Sequence[Identity]) -> dict[Service, str]:
    """Revokes the credentials, and returns the other daemons that could not be told, each with the reason.

    A revoked daemon that is in deployment.toml gets a new credential, and so does the last admin.
    """
    daemons = services(home.deployment)
    admins = [each for each in home.people() if each.role == "admin"]
    unheard = await learn_revocations(home)
    admins.sort(key=lambda each: (each not in holders and credentials.is_revoked(home, each), each in holders))
    held = [each for each in holders if home.credential(each).exists()]
    if holders or revocations_of(home).lacks_some:
        credentials.revoke(home, map(home.credential, held), [each for each in holders if each not in held])
    admin = admins[0] if admins else Identity("admin", getpass.getuser())
    issue_all(home, admin.name)
    others = [each for each in daemons if each.identity not in holders]
    missed = await revocation_push.tell(Network(home, admin), others, _TELL_LIMIT_S)
    return {each: reason for each, reason in (unheard | missed).items() if each in others}
