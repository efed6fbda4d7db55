"""Homes hold only their holders' keys, and a revocation holds even if the authority's home was put back."""

import shutil

import pytest
from cryptography import x509

from tests.support.stores import Stores
from towline import deploy
from towline.doctor.host import check_host
from towline.embedded import describe_local
from towline.host.home import Home
from towline.net import credentials
from towline.net.handshake import Revoked
from towline.net.network import Network
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.identity import Identity

ANN, BOB, EVE = (Identity("user", name) for name in ("ann", "bob", "eve"))


@pytest.fixture
def home(tmp_path):
    return describe_local(tmp_path / "home", ("a", "b"), stores=2)


def test_no_home_is_written_beside_the_keys_of_others(home, tmp_path):
    exports = {
        "admin-ann.pem": lambda path: deploy.export_person(home, Identity("admin", "ann"), path),
        "user-ann.pem": lambda path: deploy.export_person(home, ANN, path),
        "store-a-0.pem": lambda path: deploy.export_site(home, "a", path),
        "store-b-0.pem": lambda path: deploy.export_site(home, "b", path),
    }
    for key, first in exports.items():
        first(out := tmp_path / key), first(out)
        before = sorted(out.rglob("*"))
        for second in set(exports.values()) - {first}:
            with pytest.raises(Refusal, match=f"{key}.*name a new directory"):
                second(out)
        assert sorted(out.rglob("*")) == before
        with pytest.raises(Refusal, match=r"authority\.key"):
            first(home.path)
    home.deployment.sites["a"].stores.pop()
    deploy.export_site(home, "a", tmp_path / "store-a-0.pem")


def test_the_advice_about_an_old_authority_names_only_its_credentials(home, tmp_path):
    deploy.export_site(describe_local(tmp_path / "other", ("a",)), "a", out := tmp_path / "out")
    with pytest.raises(Refusal, match=f"{out}/credentials is another authority's: remove that folder alone"):
        deploy.export_site(home, "a", out)


def test_a_daemon_that_has_left_the_file_can_be_revoked(home):
    home.deployment.sites["a"].stores.pop()
    assert deploy.holders_named(home, "store-a-1") == [Identity("store", "1", "a")]


@pytest.mark.parametrize("setting", ["etcd_peer", "etcd_client", "web"])
def test_a_coordinators_certificate_follows_its_hosts_and_is_still_revoked_as_one(home, setting):
    def certificate():
        return x509.load_pem_x509_certificate(home.credential(holder).read_bytes())

    def complaints():
        return [each.text for each in check_host(home, ["a"]) if each.check == "credential of coordinator-a-0"]

    holder = Identity("coordinator", "0", "a")
    old = certificate()
    setattr(home.deployment.coordinators[0], setting, "login1.example:2380")
    assert "not valid for login1.example" in complaints()[0]
    deploy.initialise(home, [])
    names = (new := certificate()).extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert x509.DNSName("login1.example") in names and new.serial_number == old.serial_number
    deploy.initialise(home, [])
    assert certificate() == new and not complaints()


@pytest.fixture
async def stores(tmp_path):
    async with Stores(tmp_path / "site", ("a",), servers=1) as stores:
        for person in (ANN, BOB, EVE):
            credentials.issue(stores.home, person)
        yield stores


def copy_of(home, name):
    """Its list of revoked credentials is its own, and its sockets are the deployment's."""
    copy = Home(home.path.with_name(name))
    shutil.copytree(home.credentials, copy.credentials)
    for each in home.path.iterdir():
        if not (copy.path / each.name).exists():
            (copy.path / each.name).symlink_to(each)
    return copy


async def is_served(home, person):
    try:
        address = home.deployment.sites["a"].stores[0].address
        (await Network(home, person).dial(Endpoint("a", address))).close()
    except Revoked:
        return False
    return True


async def test_a_home_from_a_backup_revokes_a_credential_that_was_issued_since(stores):
    admin, backup = copy_of(stores.home, "admin"), copy_of(stores.home, "backup")
    await deploy.revoke(admin, [ANN])
    credentials.issue(admin, ANN)
    assert await is_served(admin, ANN)
    await deploy.revoke(backup, [ANN])
    assert not await is_served(admin, ANN)


@pytest.mark.parametrize("roles", [("user", "admin"), ("admin", "user")])
async def test_a_home_from_a_backup_revokes_a_role_that_the_person_was_given_since(stores, roles):
    before, since = (Identity(role, "joe") for role in roles)
    credentials.issue(stores.home, before)
    admin, backup = copy_of(stores.home, "admin"), copy_of(stores.home, "backup")
    credentials.issue(admin, since)
    await deploy.revoke(backup, deploy.holders_named(backup, "joe"))
    assert not await is_served(admin, before) and not await is_served(admin, since)
    credentials.issue(backup, since)
    assert await is_served(backup, since)


async def test_a_home_from_a_backup_passes_over_an_admin_who_was_revoked_since(stores):
    credentials.issue(stores.home, first := Identity("admin", "0-first"))
    admin, backup = copy_of(stores.home, "admin"), copy_of(stores.home, "backup")
    await deploy.revoke(admin, [first])
    assert not [each for each in await deploy.revoke(backup, [ANN]) if each.kind == "store"]
    assert not await is_served(admin, ANN) and await is_served(admin, BOB)


async def test_it_does_so_though_both_credentials_have_random_serial_numbers(stores, monkeypatch):
    monkeypatch.setattr(credentials, "_current_serial", lambda *_: x509.random_serial_number())
    credentials.issue(stores.home, ANN)
    admin, backup = copy_of(stores.home, "admin"), copy_of(stores.home, "backup")
    credentials.issue(admin, ANN)
    monkeypatch.undo()
    assert await is_served(admin, ANN)
    await deploy.revoke(backup, [ANN])
    assert not await is_served(admin, ANN)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_etcd_is_in_doubt_only_for_coordinators_of_an_authority_that_drew_serial_numbers(home, is_revoked):
    coordinator, store = Identity("coordinator", "0", "a"), Identity("store", "0", "a")
    credentials.revoke(home, [home.credential(store)])
    assert not deploy.etcd_may_still_admit(home, [coordinator])
    credentials.issue(home, store, serial=2**158 + 1)
    if is_revoked:
        credentials.issue(home, ANN, serial=2**158 + 2)
        credentials.revoke(home, [home.credential(ANN)])
        home.credential(store).unlink()
    assert deploy.etcd_may_still_admit(home, [coordinator])
    assert not deploy.etcd_may_still_admit(home, [store, ANN])


@pytest.mark.parametrize("again_at_random", [False, True])
async def test_a_home_that_never_had_an_earlier_releases_credential_revokes_it(stores, monkeypatch, again_at_random):
    admin, own = copy_of(stores.home, "admin"), copy_of(stores.home, "own")
    with monkeypatch.context() as patch:
        patch.setattr(credentials, "_current_serial", lambda *_: x509.random_serial_number())
        for person in (ANN, BOB):
            credentials.issue(own, person)
        if again_at_random:
            credentials.issue(admin, ANN)
    assert await is_served(own, ANN)
    await deploy.revoke(admin, [ANN])
    assert not await is_served(own, ANN) and await is_served(own, BOB)
    credentials.issue(admin, ANN)
    assert await is_served(admin, ANN)


@pytest.mark.parametrize(
    ("earlier", "unheard"), [([ANN], [BOB]), ([ANN, EVE], [BOB]), ([ANN], [BOB, EVE])], ids=["equal", "lower", "higher"]
)
async def test_lists_that_have_parted_are_joined_whatever_their_numbers(stores, earlier, unheard):
    admin, backup, people = (copy_of(stores.home, name) for name in ("admin", "backup", "people"))
    for person in earlier:
        await deploy.revoke(admin, [person])
    for person in unheard:
        credentials.revoke(backup, [backup.credential(person)])
    assert await is_served(backup, backup.people()[0])  # any command exchanges the lists
    assert not await is_served(people, ANN)
    await deploy.revoke(backup, [])
    stores.kill("a", 0)
    await stores.start("a", 0)
    assert not any([await is_served(people, person) for person in earlier + unheard])
