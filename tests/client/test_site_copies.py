"""No fetch takes a site's copy of a dataset from its place."""

import pytest

from tests.client.played import files_in, played, shell
from towline.protocol.base import Refusal

ADD_COPY = "mkdir -p data/era; echo rain > data/era/rain"


@pytest.mark.parametrize("is_input", [False, True], ids=["named by --dataset", "sent as inputs"])
@pytest.mark.parametrize(
    ("setup", "script"),
    [
        ("mkdir data", "mv data old; echo text > data"),
        ("mkdir data", "mv data old; ln -s old data"),
        ("mkdir data", "mv data old"),
        ("mkdir real; ln -s real data", "rm data; mkdir data"),
        ("mkdir real; ln -s real data", "mv real old; echo text > real"),
    ],
)
async def test_a_write_back_that_would_move_it_changes_nothing(tmp_path, setup, script, is_input):
    job = await played(tmp_path / "top", f"{setup}; {ADD_COPY * is_input}", f"echo 1 > result; {script}")
    shell(job.directory, ADD_COPY * (not is_input))
    before, copies = files_in(job.directory), [str(job.directory / "data/era"), "/at/another/site"]
    with pytest.raises(Refusal, match="a site's copy of a dataset"):
        await job.fetch(mirrors=True, datasets=copies)
    assert files_in(job.directory) == before
    await job.fetch(to=tmp_path / "other", datasets=copies)
    assert files_in(tmp_path / "other")["result"] == "1"


@pytest.mark.parametrize("setup", ["mkdir data", "mkdir real; ln -s real data"])
async def test_files_beside_it_come_back(tmp_path, setup):
    job = await played(tmp_path / "top", setup, "echo 1 > data/result")
    shell(job.directory, ADD_COPY)
    await job.fetch(mirrors=True, datasets=[str(job.directory / "data/era")])
    assert files_in(job.directory / "data") == {"era/rain": "rain", "result": "1"}
