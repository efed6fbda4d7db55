"""A directory that follows a job's checkpoints must end as if only the output had been written."""

import random

import pytest

from tests.client.played import files_in, played, shell
from tests.client.test_fetching_at_random import SEEDS, describe, killed_at, play
from towline.protocol.base import Refusal
from towline.protocol.delivery import DeliveredFile
from towline.store.api import digest_of
from towline.store.in_place import data_ranges, extents_in_place


async def follow(job, rng, to=None, **options):
    for version in range(len(job.versions)):
        with killed_at(rng.choice([rng.randrange(40), 10**9, 10**9, 0])):
            assert await job.fetch(version, to, interim=True, **options) == []
    assert await job.fetch(to=to, **options) == []


@pytest.mark.parametrize("seed", SEEDS)
async def test_run_leaves_what_the_script_does(top, seed):
    job, expected, _ = await play(top, rng := random.Random(seed))
    await follow(job, rng, mirrors=True)
    alone = {name for name in ("witness", "witness2") if (top / name).stat().st_nlink == 1}
    assert describe(top) | dict.fromkeys(alone) == expected | dict.fromkeys(alone)


@pytest.mark.parametrize("seed", SEEDS)
async def test_another_directory_ends_as_after_one_fetch(top, tmp_path, seed):
    job, _, _ = await play(top, rng := random.Random(seed))
    await follow(job, rng, tmp_path / "followed")
    await job.fetch(to=tmp_path / "fetched")
    assert describe(tmp_path / "followed") == describe(tmp_path / "fetched")


async def test_an_input_that_is_away_at_a_checkpoint_comes_back(top):
    job = await played(top, "mkdir d; echo 1 > d/a", "mv d e", "mv e d")
    await job.fetch(0, mirrors=True, interim=True)
    assert files_in(job.directory) == {"e/a": "1"}
    await job.fetch(mirrors=True)
    assert files_in(job.directory) == {"d/a": "1"}


async def test_the_users_files_stay_until_the_output_and_edits_for_good(top):
    job = await played(top, "", "echo 1 | tee log tmp", "echo 2 > log; rm tmp")
    shell(job.directory, "echo mine > log")
    await job.fetch(0, mirrors=True, interim=True)
    assert files_in(job.directory) == {"log": "mine", "tmp": "1"}
    shell(job.directory, "echo edited > tmp")
    await job.fetch(mirrors=True)
    assert files_in(job.directory) == {"log": "2", "log.yours": "mine", "tmp": "edited"}


async def test_a_result_that_has_gone_since_it_was_shown_comes_with_the_output(top):
    job = await played(top, "", "mkdir d; echo 1 | tee d/result log", "true", appended="log")
    await job.fetch(0, mirrors=True, interim=True)
    shell(job.directory, "rm -r d log")
    await job.fetch(mirrors=True)
    assert files_in(job.directory) == {"d/result": "1", "log": "1"}


async def test_what_a_plain_fetch_has_drained_stays(top, tmp_path):
    job = await played(top, "", "echo 1 > first", "rm first; echo 2 > second")
    await job.fetch(0, tmp_path / "out")
    await job.fetch(1, tmp_path / "out", interim=True)
    assert files_in(tmp_path / "out") == {"first": "1", "second": "2"}


async def test_no_checkpoint_is_written_that_cannot_be_recorded(top, tmp_path, monkeypatch):
    job = await played(top, "", "echo 1 > log")
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "file"))
    with pytest.raises(Refusal, match="cannot write"):
        await job.fetch(0, mirrors=True, interim=True)
    assert files_in(job.directory) == {}


async def test_a_file_is_not_sent_again_because_the_stores_have_dropped_it(top, tmp_path):
    job = await played(top, "", "echo 1 > hist", "true")
    await job.fetch(0, tmp_path / "out")
    [file] = job.versions[1].inside
    copy = DeliveredFile(path=b"hist", site="a", place=b"/gone/hist", pieces=bytes.fromhex(digest_of(b"1\n")))
    file.extents = extents_in_place(copy, data_ranges(file))  # which this store cannot read
    assert await job.fetch(1, tmp_path / "out") == []
    assert files_in(tmp_path / "out") == {"hist": "1"}
