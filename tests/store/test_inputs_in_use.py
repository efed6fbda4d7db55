"""A directory in which other programs are at work can be sent, as workflow tools need."""

import os

import pytest

from tests.support.memory_store import MemoryStore
from towline.client.fetching.destination import Fetch, write_job
from towline.protocol.base import Refusal
from towline.store import tree_in
from towline.store.tree import read_tree
from towline.store.tree_in import TreeUploader
from towline.store.tree_scan import Scanner


@pytest.fixture
def top(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    (top := tmp_path / "top").mkdir()
    for name in ("grows", "goes", "replaced", "stays"):
        (top / name).write_text(name)
    return top


async def test_files_that_change_after_the_listing_go_as_they_are_now(top, tmp_path):
    scanned, store = Scanner(in_use=True).scan(top), MemoryStore()
    with (top / "grows").open("a") as file:
        file.write(" longer")
    (top / "goes").rename(top / "replaced")
    with pytest.raises(Refusal):
        await TreeUploader(store).put_inputs(scanned)
    uploader = TreeUploader(store, in_use=True)
    for copy in (tmp_path / "first", tmp_path / "second"):  # what was read in vain is not remembered
        tree = await read_tree(store, await uploader.put_inputs(scanned))
        await write_job(Fetch(), store, "1", tree, tree, copy)
        found = {path.name: path.read_text() for path in copy.iterdir()}
        assert found == {"grows": "grows longer", "replaced": "goes", "stays": "stays"}


async def test_a_large_file_that_changes_is_refused_by_name(top, monkeypatch):
    monkeypatch.setattr(tree_in, "_MOST_REREAD_BYTES", 8)
    scanned = Scanner(in_use=True).scan(top)
    (top / "grows").write_text("more than eight")
    with pytest.raises(Refusal, match="grows changed") as refusal:
        await TreeUploader(MemoryStore(), in_use=True).put_inputs(scanned)
    assert refusal.value.code == tree_in.CHANGED


def test_a_file_that_goes_during_the_listing_is_left_out(top, monkeypatch):
    listdir = os.listdir
    monkeypatch.setattr(os, "listdir", lambda path: listdir(path) + [b"gone"] * (path == bytes(top)))
    assert len(Scanner(in_use=True).scan(top).inside) == 4
    with pytest.raises(Refusal, match="gone"):
        Scanner().scan(top)
