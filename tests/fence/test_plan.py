"""Which places a fence hides and shows, for given settings."""

import random
import shutil

import pytest
from msgspec.structs import replace

from towline.embedded import describe_local
from towline.host.private_places import note_node_path
from towline.pilot.directories import account_directory
from towline.pilot.fence.plan import UNSEEN, Access, make_users_folders, plan_for
from towline.store.server.daemon import open_store


@pytest.fixture
def site(tmp_path, monkeypatch):
    """`disk` is an ordinary place, although it lies in the temporary directory."""

    class Site:
        home = describe_local(tmp_path / "disk/home", "a")
        config, disk, account = home.deployment.sites["a"], tmp_path / "disk", tmp_path / "account"

        def folder(self, name):
            (self.disk / name).mkdir(parents=True, exist_ok=True)
            return self.disk / name

        def access(self, *paths, user="ann", kept_writable=None):
            make_users_folders(self.home, "a", user)
            plan = plan_for(self.home, "a", user, {}, kept_writable)
            return [plan.access(str(path.resolve())) for path in paths]

    Site.account.mkdir()
    monkeypatch.setenv("HOME", str(Site.account))
    Site.config.readable = [str(Site.disk)]
    return Site()


def test_another_sites_home_is_closed_where_this_site_sees_it(site):
    other, unrelated = describe_local(site.disk / "other site", "a"), site.folder("same path elsewhere")
    site.home.other_homes = frozenset([other.reported_path, str(unrelated)])
    data = other.credentials, other.path / "logs", other.resolve(site.config.stores[0].path)
    assert site.access(*data, other.file, unrelated / "logs") == [Access.SEALED] * 3 + [Access.HIDDEN, Access.READ]


@pytest.mark.parametrize(("setting", "own"), [("deliver_roots", Access.READ), ("writable", Access.WRITE)])
@pytest.mark.parametrize("seed", range(5))
def test_each_user_has_only_their_own_folder_whether_it_is_linked_plain_or_yet_to_be_made(site, setting, own, seed):
    root, users = site.folder("results"), ["ann", "bob", "cy", "di"]
    setattr(site.config, setting, [f"{root}/{{user}}"])
    random.Random(seed).shuffle(users)
    site.folder(f"results/{users[0]}")
    for user in users[1:3]:
        (root / user).symlink_to(site.folder(f"large/{user}"))
    for user in users:
        expected = [own if each == user else Access.HIDDEN for each in users]
        assert site.access(*(root / each / "file" for each in users), user=user) == expected


@pytest.mark.parametrize("target", ["home", "home/more", "results/bob", "../account", "../account/.local", "."])
def test_a_linked_folder_opens_no_private_place(site, target):
    site.config.writable = [f"{site.folder('results')}/{{user}}"]
    (link := site.disk / "results/ann").symlink_to(site.folder(target))
    assert site.access(link) != [Access.WRITE]


def test_another_sites_folders_of_users_and_pilots_are_closed_unless_this_site_lists_them(site):
    users, pilots = site.folder("users"), site.folder("pilots")
    site.home.deployment.sites["b"] = replace(site.config, writable=[f"{users}/{{user}}"], node_path=f"{pilots}/$JOB")
    paths = site.folder("users/ann"), site.folder("users/bob"), site.folder("pilots/7")
    assert site.access(*paths) == [Access.READ, Access.HIDDEN, Access.HIDDEN]
    site.config.readable = [*site.config.readable, str(users), str(pilots)]
    assert site.access(*paths) == [Access.READ] * 3


@pytest.mark.parametrize(("former", "expanded"), [("old", "old"), ("old/$JOB", "old/7")])
def test_a_former_node_path_stays_closed(site, former, expanded):
    site.config.node_path = f"{site.disk}/{former}"
    note_node_path(site.home, "a")
    site.config.node_path = str(site.folder("new"))
    assert site.access(account_directory(site.folder(expanded)) / "job")[0] in UNSEEN


def test_a_root_that_is_not_mounted_is_not_made(site):
    site.config.deliver_roots = [f"{site.disk}/archive/{{user}}"]
    assert site.access(site.disk / "archive/ann") == [Access.HIDDEN]
    assert not (site.disk / "archive").exists()


def test_a_shared_root_is_shown_if_the_site_lists_it_and_a_root_of_users_folders_is_not(site):
    read, written, private = map(site.folder, ("projects", "scratch", "results"))
    site.config.deliver_roots = [str(read), str(written), f"{private}/{{user}}"]
    assert site.access(read, written, site.account) == [Access.HIDDEN] * 3
    site.config.readable += [str(read), str(private), "~"]
    site.config.writable = [str(written)]
    assert site.access(read, written, site.account) == [Access.READ, Access.WRITE, Access.READ]
    assert set(site.access(private / "bob", site.account / ".towline")) <= set(UNSEEN)


def test_a_job_from_before_the_fence_keeps_the_shared_roots_that_it_may_count_on(site):
    read, written = site.folder("../account/project"), site.folder("scratch")
    site.config.deliver_roots = [str(read), str(written), f"{read}/results/{{user}}"]
    site.config.hidden = [str(written)]
    found = site.access(read, written, read / "results/bob", kept_writable=[str(written)])
    assert found == [Access.READ, Access.WRITE, Access.HIDDEN]


async def test_a_folder_that_a_store_has_given_up_stays_closed_while_its_data_is_there(site):
    config = replace(site.config.stores[0], path=str(old := site.disk / "old store"))
    await open_store(site.home, config, "store.0@a", suspect=False).close()
    assert site.access(old / "chunks") == [Access.SEALED]
    shutil.rmtree(old), old.mkdir()
    assert site.access(old / "chunks") == [Access.READ]
