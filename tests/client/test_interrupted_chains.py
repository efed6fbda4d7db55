"""A directory whose `run` died, or whose records an earlier release wrote."""

import pytest

from tests.client.played import played, shell
from tests.client.test_marks import fetch, status_of
from towline.chains.tree_follow import Merge
from towline.chains.tree_history import Run, Tracked
from towline.client.fetching.destination import Fetch, write_job
from towline.client.fetching.record import removed_since_fetch
from towline.protocol.queue_job import Received
from towline.store.tree import read_tree
from towline.store.tree_in import TreeUploader


@pytest.mark.parametrize("had", [[1], []])
async def test_a_later_legs_fetch_removes_what_only_a_checkpoint_of_an_earlier_one_had(top, had):
    first = await played(top, "touch namelist", "mkdir tmp; echo 1 | tee part tmp/a edited", name="1 1.0 in")
    second = await played(top, "", "touch whole", name="2 2.0 other")
    await fetch(first, status=status_of(first, "running"), part={"is_interim": True}, mirrors=True, follows=True)
    shell(first.directory, "echo mine > edited")
    second.inputs.had = had
    await fetch(second, status=status_of(second, at=2.0))
    left = {"namelist", "edited", "whole", *["part", "tmp"] * (not had)}
    assert {each.name for each in first.directory.iterdir()} == left


@pytest.mark.parametrize("mirrors", [False, True])
async def test_a_follower_lacks_what_an_earlier_release_fetched_and_the_user_removed(top, mirrors):
    job = await played(top, "touch namelist", "echo 1 | tee bad good; ln -s bad link", "touch later", name="1 1.0 a")
    await write_job(Fetch(mirrors=mirrors), job.store, job.name, job.inputs, job.versions[-2], job.directory)
    shell(job.directory, "rm bad link")
    unrelated = await played(top, "", "touch plot", name="2 2.0 b")
    await fetch(unrelated, mirrors=True, deployment="new/")
    tree = await read_tree(job.store, await TreeUploader(job.store).put_directory(job.directory))
    tree.removed_since_fetch = removed_since_fetch([real := bytes(job.directory)])
    own, run = Tracked(tree, 2**62, [Received(directory=real, unknown=[(1, 1)])]), Run(1, 1, 2**61)
    assert not list(Merge(own, Tracked.after(run, job.inputs, job.versions[-1]), run).run())
    assert {each.path for each in own.to_inputs().inside} == {b"namelist", b"good", b"plot", b"later"}
