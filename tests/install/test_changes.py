"""Which edits `apply` refuses, and which need the jobs saved first."""

import copy

import pytest

from towline import deploy
from towline.admin.change import Change
from towline.admin.inspecting import stores_given_up
from towline.admin.rollout import settings_digest
from towline.host.home import Home
from towline.net import credentials
from towline.protocol.identity import Identity


@pytest.fixture
def home(tmp_path):
    """The first three sites have a coordinator each."""
    deploy.initialise(home := Home(tmp_path), [deploy.SitePlan(name, "local", f"{name}.invalid") for name in "abcd"])
    return home


@pytest.fixture
def change(home):
    return Change(home.deployment, copy.deepcopy(home.deployment))


def problem(change, losing=(), retired=(), is_upgrade=False):
    return next(change.problems(losing, retired, is_upgrade=is_upgrade), "")


def test_one_coordinator_and_three_are_not_exchanged(change):
    del change.after.coordinators[1:]
    assert "no job survives" in problem(change) and "no job survives" in problem(Change(change.after, change.before))


def test_a_site_leaves_in_an_edit_of_its_own(change):
    del change.after.sites["d"]
    assert not problem(change, "d", "d") and change.to_vacate == ["d"]
    assert "an upgrade cannot also" in problem(change, "d", "d", is_upgrade=True)
    change.after.coordinators[0].path = "new"
    assert "apply the move first" in problem(change, "d", "d")
    assert not problem(change)  # d is gone for good


def test_only_one_site_loses_its_disks_at_a_time(change):
    change.after.coordinators[0].path = "new"
    assert not problem(change, "a") and "apply the move first" in problem(change, "b")
    change.after.coordinators[1].path = "new"
    assert "2 coordinators" in problem(change)


def test_local_jobs_are_saved_first_if_the_sites_will_lose_each_other(change):
    change.after.sites["b"].node_limit = 2
    assert not change.to_vacate
    change.after.sites["b"].gateways[0].public = "other.invalid:1"
    assert change.to_vacate == list("abcd")


def test_jobs_are_saved_first_if_their_pilots_will_find_no_agent(change):
    change.after.sites["b"].agents[0].address = "other.invalid:1"
    change.after.sites["d"].daemons = "batch"
    assert change.to_vacate == ["b", "d"]


def test_a_server_that_leaves_its_list_or_its_bucket_gives_up_its_store(home, change):
    before, after = (each.sites["a"].stores for each in (change.before, change.after))
    before[0].address = after[0].address = "unix:store"
    home.resolve(path := before[0].path).mkdir(parents=True)
    (index := home.resolve(path) / "index.sqlite").touch()
    after[0].quota_bytes = 1
    assert stores_given_up(home, "a", change.before, change.after) == {}
    after[0].s3_url = "s3://bucket/prefix"
    assert stores_given_up(home, "a", change.before, change.after) == {path: True}
    after.clear()
    assert stores_given_up(home, "a", change.before, change.after) == {path: True}
    index.unlink()
    assert stores_given_up(home, "a", change.before, change.after) == {path: False}


def test_all_replicas_restart_once_one_is_revoked(home):
    before = {site: settings_digest(home, site) for site in "abcd"}
    credentials.revoke(home, [home.credential(Identity("coordinator", "2", "c"))], [])
    deploy.initialise(home, [])
    assert [site for site in "abcd" if settings_digest(home, site) != before[site]] == list("abc")


@pytest.mark.parametrize(
    ("roots", "is_narrowed"),
    [([], True), (["/new"], True), (["/old/{user}/runs"], True), (["/new", "/old/{user}"], False), (["/old/"], False)],
)
def test_a_root_is_given_up_unless_it_lies_below_one_that_is_left(change, roots, is_narrowed):
    change.before.sites["a"].deliver_roots, change.after.sites["a"].deliver_roots = ["/old/{user}"], roots
    assert change.narrowed_roots == ({"a": roots} if is_narrowed else {})
    assert not problem(change) and ("deliver_roots" in problem(change, is_upgrade=True)) == is_narrowed


def test_the_sites_lose_each_other_if_a_coordinators_site_stops_dialling_out(change):
    for name, is_parted in (("d", False), ("a", True)):
        for gateway in change.before.sites[name].gateways:
            gateway.public = None
        assert change.parts_sites == is_parted


def test_coordinators_keep_their_places_and_get_no_more(change):
    listed = change.after.coordinators
    (fourth := copy.copy(listed[0])).site = "d"
    listed.append(fourth)
    assert "3 coordinators cannot become 4" in problem(change)
    del listed[0]
    assert "back in their order" in problem(change)
    listed.insert(0, listed.pop())
    assert not problem(change)  # d replaces a
    listed[:] = reversed(change.before.coordinators)
    assert "back in their order" in problem(change)


def test_two_coordinators_of_a_site_may_have_one_path_on_two_hosts(change):
    for first, second, _ in (change.before.coordinators, change.after.coordinators):
        second.site, second.path = first.site, first.path
    assert not problem(change)
