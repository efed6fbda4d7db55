import pytest

from tests.support.lab import running_lab, site, trace
from tests.support.scenario import LabJob


@pytest.fixture
def lab(tmp_path, request):
    """Three sites of six slots each, unless the test gives another shape."""
    (tmp_path / "shared").mkdir()
    shape = getattr(request, "param", {"node_limit": 3})
    sites = site("kestrel", **shape), site("marlin", **shape), site("pool", kind="on_demand", **shape)
    with running_lab(tmp_path / "lab", trace(*sites), shared=[str(tmp_path / "shared")], stores=1) as lab:
        yield lab
        print(lab.logs())


@pytest.fixture
def submit(lab, tmp_path):
    return lambda ranks, command, *options: LabJob(
        lab, tmp_path / "in", ranks, command, tmp_path / "shared" / "hurry", *options
    )
