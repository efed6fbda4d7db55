import pytest

from tests.support.command import Command
from tests.upgrade.releases import RELEASES, cache_of_all_workers, install_release


@pytest.fixture(params=RELEASES)
def commit(request):
    return request.param


@pytest.fixture
def new(tmp_path):
    """This checkout's command."""
    (tmp_path / "work").mkdir()
    return Command(tmp_path / "home", tmp_path / "work")


@pytest.fixture
def old(commit, new, tmp_path, tmp_path_factory):
    """The release's command, for the same home."""
    cache = cache_of_all_workers(tmp_path_factory)
    return Command(new.home, new.cwd, install_release(commit, tmp_path / "release", cache))


@pytest.fixture
def hurry(tmp_path):
    """Jobs see this file once it is made, and then go on to their end."""
    (tmp_path / "shared").mkdir()
    return tmp_path / "shared" / "hurry"
