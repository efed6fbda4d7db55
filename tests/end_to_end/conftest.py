import pytest

from tests.support.lab import running_lab, site, trace
from tests.support.scenario import LabJob


@pytest.fixture
def lab(tmp_path):
    """Three sites of six slots each."""
    (tmp_path / "shared").mkdir()
    sites = site("kestrel", node_limit=3), site("marlin", node_limit=3), site("pool", node_limit=3, kind="on_demand")
    with running_lab(tmp_path / "lab", trace(*sites), shared=[str(tmp_path / "shared")], stores=1) as lab:
        yield lab
        print(lab.logs())


@pytest.fixture
def submit(lab, tmp_path):
    return lambda ranks, command, *options: LabJob(
        lab, tmp_path / "in", ranks, command, tmp_path / "shared" / "hurry", *options
    )
