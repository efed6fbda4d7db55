"""Marks each test with its tier, by its path. `scripts/test -m unit` is the quick run."""

import gc
import os
import shutil
import sys
from pathlib import Path

import hypothesis
import pytest

pytest_plugins = ["tests.support.order", "tests.support.progress"]
collect_ignore = ["known_issues/test_cases.py"]  # none of them can fail, so they run only when they are named

# The same examples in every run, however busy the machine is.
hypothesis.settings.register_profile(
    "steady", derandomize=True, database=None, deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("steady")

# The first tier with a matching prefix counts.
TIERS = {
    "upgrade": ("upgrade/",),
    "lab": (
        *("cli/", "end_to_end/", "fabric/", "fence/", "install/", "known_issues/", "lab/", "other_mpis/", "pilot/"),
        *("network/", "promises/", "web/", "coordinator/etcd/", "coordinator/test_daemon", "net/test_watchdog"),
        *("site/test_slurm", "site/test_ec2", "site/test_doctor", "store/test_disk_errors"),
        *("image/", "site/test_bad_nodes", "site/test_nodes", "files/test_slow_gateway", "store/test_silence"),
    ),
    "simulation": (
        *("sim/", "coordinator/test_simulation", "coordinator/test_broken_simulated_builds"),
        *("coordinator/test_promises", "coordinator/test_user_events", "coordinator/test_churn"),
    ),
    "unit": ("",),
}
TOP = Path(__file__).parent


def pytest_configure(config):
    if hasattr(config, "workerinput"):  # `scripts/test` fixes it for the simulations here, and not for real daemons
        os.environ.pop("PYTHONHASHSEED", None)
    for tier in TIERS:
        config.addinivalue_line("markers", f"{tier}: a tier of docs/testing.md")


def tier_of(path):
    return next(tier for tier, prefixes in TIERS.items() if str(path.relative_to(TOP)).startswith(prefixes))


def pytest_itemcollected(item):
    item.add_marker(tier_of(item.path))


def pytest_collection_finish():
    """Each full collection would look at all tests and modules, and so stall some test for a third of a second."""
    gc.freeze()


def pytest_runtest_setup():
    """A command that an earlier test ran in this process has bound all later notes to that test's stderr."""
    if common := sys.modules.get("towline.cli.common"):
        common._notes_transcript = None


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef, request):
    """The folders of a module's fixtures go with it, as a test's do. Those of one run would fill 20 GB."""
    if fixturedef.scope != "module" or "tmp_path_factory" not in fixturedef.argnames:
        return (yield)
    top, failed_before = request.getfixturevalue("tmp_path_factory").getbasetemp(), request.session.testsfailed
    older, made = set(top.iterdir()), set()

    def remove():
        for folder in made if request.session.testsfailed == failed_before else ():
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(exist_ok=True)  # so that no later fixture gets its name

    request.addfinalizer(remove)  # before the fixture adds its own, so that this runs after it
    value = yield
    made.update(set(top.iterdir()) - older)
    return value
