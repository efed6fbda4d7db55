"""What `add-site` and `apply` decide: a site's route and settings, what to send, and which sites restart."""

import os
import zipfile
from importlib import metadata

import pytest

from towline import deploy
from towline.admin import Account, NewSite, add_site, apply
from towline.admin.change import safe_order, settings_read_at
from towline.admin.release import Platform, libraries
from towline.admin.requests import Reach, Surveyed
from towline.admin.routes import Hub, Route, find_route
from towline.host.home import Home
from towline.protocol.base import Refusal
from towline.site.providers import pbs_limits


@pytest.fixture
def home(tmp_path):
    plans = [deploy.SitePlan(name, "pbs", f"127.0.0.{n}") for n, name in enumerate(["kestrel", "marlin"], 1)]
    deploy.initialise(home := Home(tmp_path / "home"), plans)
    return home


@pytest.mark.parametrize(
    ("old", "new", "restarted"),
    [
        ("# Checkpoints", "# Our checkpoints", []),
        ("node_limit = 16", "node_limit = 9", ["kestrel"]),
        ("# account", "account", ["kestrel"]),
        ("wall_limit_s = 43200", "wall_limit_s = 60", ["kestrel", "marlin"]),
        ("127.0.0.1:7404", "127.0.0.1:7405", ["kestrel", "marlin"]),
        ('[sites."marlin"]', '[sites."marlin"]\nmax_pilots = 3', ["kestrel", "marlin"]),
    ],
)
def test_an_edit_restarts_the_sites_that_read_it(home, old, new, restarted):
    before = home.deployment
    home.file.write_text(home.file.read_text().replace(old, new, 1))
    after = Home(home.path).deployment
    assert [at for at in after.sites if settings_read_at(before, at) != settings_read_at(after, at)] == restarted


def test_new_sites_go_first_and_coordinators_last(home):
    assert safe_order(home.deployment, ["kestrel", "marlin", "tern"], {"tern"}) == ["tern", "marlin", "kestrel"]


class FakeVisit:
    site = "tern"

    def __init__(self, *reached, has_ssh=True):
        self.reached, self.has_ssh = reached, has_ssh

    def ask(self, request, shape=None):
        if isinstance(request, Reach):
            return [each for each in request.addresses if each.rpartition(":")[0] in self.reached]
        if not self.has_ssh:
            raise Refusal("no such host")


def route(home, new, hub):
    places = {"host": "login1", "address": "inner", "ssh_address": "outer", "port": 7400}
    found = Surveyed(provider="slurm", settings="", provider_settings={}, **places)
    account = Account(ssh="no-such-ssh tern")
    return find_route(new, found, "token", account, Hub("kestrel", home.deployment.sites["kestrel"], hub))


def test_the_first_route_that_works_is_taken(home):
    kestrel = "127.0.0.1"
    assert route(home, FakeVisit(kestrel), FakeVisit("login1", "outer")) == Route("login1", "login1")
    assert route(home, FakeVisit(kestrel), FakeVisit("outer")) == Route("outer", "outer")
    assert route(home, FakeVisit(kestrel), FakeVisit(kestrel)) == Route()
    assert route(home, FakeVisit(), FakeVisit(kestrel)) == Route(via="no-such-ssh tern")
    assert route(home, FakeVisit(), FakeVisit(kestrel, "outer")) == Route(via="no-such-ssh tern")
    with pytest.raises(Refusal, match=r"7402 and 7403 of tern are closed to kestrel.*--via"):
        route(home, FakeVisit(), FakeVisit(kestrel, has_ssh=False))
    with pytest.raises(Refusal, match="daemons at kestrel do not run"):
        route(home, FakeVisit(), FakeVisit())


def test_a_users_text_stays_text_in_the_file(tmp_path):
    text = 'a "b" \\ #c\n[d]'
    own = {"account": text, "setup": [text]}
    plan = deploy.SitePlan("a.b", "pbs", "::1", provider_settings=own, store=text, public="name", listen="::1")
    deploy.initialise(home := Home(tmp_path), [plan])
    site = home.deployment.sites["a.b"]
    assert (site.provider.account, site.provider.setup, site.stores[0].path) == (text, [text], text)
    assert (site.gateways[0].public, site.gateways[0].listen) == ("name:7402", "[::1]:7402")


def test_what_cannot_work_is_refused_before_any_login(home, tmp_path):
    account = Account(ssh="no-such-ssh marlin")
    with pytest.raises(Refusal, match="cannot name a site"):
        add_site("../x", account, home=home.path)
    with pytest.raises(Refusal, match="with another partition"):
        add_site("marlin", account, NewSite(partition="long"), home=home.path)
    with pytest.raises(Refusal, match="Users enter by the first site"):
        add_site("marlin", account, NewSite(via="ssh marlin"), home=tmp_path / "new")
    with pytest.raises(Refusal, match="no site has been added"):
        apply(home.path)


def test_another_python_gets_its_own_wheels_and_requirements(tmp_path, monkeypatch):
    def wheel(name, tag, *requires):
        text = f"Metadata-Version: 2.1\nName: {name}\nVersion: 1\n" + "".join(f"Requires-Dist: {r}\n" for r in requires)
        files = {"METADATA": text, "WHEEL": f"Wheel-Version: 1.0\nTag: {tag}\n", "RECORD": "x,,\n"}
        with zipfile.ZipFile(path := tmp_path / f"{name}-1-{tag}.whl", "w") as archive:
            for file, content in files.items():
                archive.writestr(f"{name}-1.dist-info/{file}", content)
        return path

    for path in (
        wheel("root", "py3-none-any", "compiled", 'backport; python_version < "3.12"', 'tools; extra == "dev"'),
        wheel("compiled", "cp312-cp312-manylinux_2_34_x86_64"),
    ):
        with zipfile.ZipFile(path) as archive:
            archive.extractall(tmp_path / "installed")
    wheel("compiled", "cp311-cp311-manylinux_2_28_x86_64")
    wheel("backport", "py3-none-any")
    monkeypatch.syspath_prepend(tmp_path / "installed")
    monkeypatch.setenv("PIP_NO_INDEX", "1")
    monkeypatch.setenv("PIP_FIND_LINKS", str(tmp_path))

    def sent(python, glibc):
        root, folder = metadata.distribution("root"), tmp_path / f"{python}-{glibc}"
        return [
            each.read_text("WHEEL").split()[-1] for each in libraries(root, Platform(python, 0, glibc), folder, print)
        ]

    assert sent(12, 36) == ["cp312-cp312-manylinux_2_34_x86_64"]
    assert sent(11, 28) == ["cp311-cp311-manylinux_2_28_x86_64", "py3-none-any"]
    with pytest.raises(Refusal, match=r"cannot download compiled for Python 3.12.0 and glibc 2.28"):
        sent(12, 28)


async def test_a_pbs_queues_limits(tmp_path):
    node = "n\n     resources_available.ncpus = {}\n{}\n"
    nodes = node.format(128, "") * 3 + node.format(64, "") + node.format(8, "     queue = serial\n") * 5
    server = "Server: s\n    default_queue = workq\n    resources_max.walltime = 96:00:00"
    queue = "Queue: q\n    resources_max.nodect = 2\n    resources_max.walltime = 12:00:00"
    scripts = {"pbsnodes": f"echo '{nodes}'", "qstat": f"[ $1 = -B ] && echo '{server}' || echo '{queue}'"}
    for name, script in scripts.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    env = {**os.environ, "PATH": str(tmp_path)}
    assert await pbs_limits.read_limits(env, None) == pbs_limits.Limits("workq", 128, 3, 2, 43200, 10, 0, False)
    assert (await pbs_limits.read_limits(env, "serial")).cores_per_node == 8


@pytest.mark.parametrize(("directory", "said"), [("home", "has the authority's key"), ("new", "without its data")])
def test_a_site_that_has_run_from_the_admins_home_is_told_to_move_out(home, tmp_path, directory, said):
    (store := home.resolve(home.deployment.sites["kestrel"].stores[0].path)).mkdir(parents=True)
    (store / "index.sqlite").touch()
    with pytest.raises(Refusal, match=f"{said}.*towline export kestrel DIR"):
        add_site("kestrel", Account(directory=str(tmp_path / directory)), home=home.path, pilot_wait_s=0)
    assert not (tmp_path / directory / "releases").exists()
