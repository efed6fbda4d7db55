import contextlib
import os
import random
import stat

import msgspec
import pytest

from tests.support.memory_store import MemoryStore
from towline.protocol.base import Refusal
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.tree import (
    Directory,
    Extent,
    File,
    HardLink,
    Symlink,
    Tree,
    decode_tree,
    encode_tree,
    get_tree,
    read_tree,
)
from towline.store.tree_in import TreeUploader
from towline.store.tree_out import write_tree
from towline.store.tree_scan import Scanner


def describe(root):
    found = {}
    for path in root.rglob("*"):
        status = path.lstat()
        content = os.readlink(path) if path.is_symlink() else path.is_file() and (path.read_bytes(), status.st_nlink)
        found[path.relative_to(root)] = (status.st_mode, status.st_mtime_ns, content)
    return found


async def copy(source, to, store=None):
    store = store or MemoryStore()
    tree = await TreeUploader(store).put_directory(source)
    store.keep_only(tree)
    await write_tree(store, entries := await get_tree(store, tree), to)
    return entries


@pytest.mark.parametrize("seed", range(5))
async def test_a_random_directory_comes_back_the_same(tmp_path, seed):
    rng, directories, files = random.Random(seed), [tmp_path / "in"], []
    directories[0].mkdir()
    for number in range(80):
        path = rng.choice(directories) / os.fsdecode(rng.choice([b"a b", b"\xff\xfe", "é\n".encode()]) + b"%d" % number)
        kind = rng.choice("dfffhs") if files else "f"
        if kind == "d":
            path.mkdir(rng.choice([0o700, 0o755]))
            directories.append(path)
        elif kind == "f":
            path.write_bytes(rng.randbytes(rng.choice([0, 1, 999, 250_000, 300_000] * 8 + [MAX_CHUNK_BYTES + 1])))
            path.chmod(rng.choice([0o400, 0o644, 0o755]))
            files.append(path)
        elif kind == "h":
            path.hardlink_to(rng.choice(files))
        else:
            path.symlink_to(rng.choice(["nowhere", os.path.relpath(rng.choice(files + directories), path.parent)]))
    await copy(directories[0], tmp_path / "out")
    await copy(directories[0], tmp_path / "out")  # over itself
    assert describe(tmp_path / "out") == describe(directories[0])


async def test_links_stay_links_and_their_targets_are_read_once(tmp_path):
    (shared := tmp_path / "shared").mkdir()
    (shared / "grid").write_bytes(grid := os.urandom(1 << 20))
    (shared / "loop").symlink_to(".")
    (tmp_path / "current").symlink_to("shared")
    store = MemoryStore()
    uploader = TreeUploader(store)
    for name in ("one", "two"):
        (member := tmp_path / name).mkdir()
        links = {"grid": "../current/grid", "forcing": str(shared), "quiet": "/dev/null", "up": "..", "new": "../new"}
        for link, text in links.items():
            (member / link).symlink_to(text)
        tree = await read_tree(store, await uploader.put_directory(member))
        assert {entry.path.decode(): entry.target.decode() for entry in tree.inside} == links
        assert tree.paths.targets == [bytes(tmp_path / "new"), bytes(shared)]
        assert tree.paths.links_on_the_way == [bytes(tmp_path / "current")]
        assert [entry.path for entry in tree.entries if isinstance(entry, File)] == [bytes(shared / "grid")]
    assert store.put_bytes == len(grid)


def test_an_input_directory_may_lie_in_one_that_stays_behind(tmp_path):
    for name in ("home/in", "home/credentials", "shared"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "home/in/data").symlink_to("../../shared")
    (tmp_path / "home/in/keys").symlink_to("../credentials")
    paths = Scanner([tmp_path / "home", tmp_path / "home/credentials"]).scan(tmp_path / "home/in").paths
    assert bytes(tmp_path / "home") in paths.directories_on_the_way
    assert paths.targets == [bytes(tmp_path / "shared")]


@pytest.mark.parametrize("place", ["in/fort.20", "shared/fort.20"])
async def test_a_named_pipe_is_refused_by_name(tmp_path, place):
    for name in ("in", "shared"):
        (tmp_path / name).mkdir()
    (tmp_path / "in/shared").symlink_to("../shared")
    os.mkfifo(tmp_path / place)
    with pytest.raises(Refusal, match=f"{place} is a named pipe"):
        await copy(tmp_path / "in", tmp_path / "out")


async def test_holes_and_slices_of_chunks(tmp_path):
    store = MemoryStore()
    chunk = await store.put(b"0123456789")
    file = File(b"f", 0o4755, 5, 12, [Extent(2, 3, chunk, 7), Extent(6, 2, chunk)])
    await write_tree(store, [file], tmp_path)
    assert (tmp_path / "f").read_bytes() == b"\0\000789\00001\0\0\0\0"
    assert stat.S_IMODE((tmp_path / "f").stat().st_mode) == 0o755


async def test_a_failed_fetch_leaves_the_old_files(tmp_path):
    (tmp_path / "f").write_text("old")
    with pytest.raises(StoreError):
        await write_tree(MemoryStore(), [File(b"f", size_bytes=1, extents=[Extent(0, 1, "0" * 64)])], tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["old"]


async def test_nothing_is_written_through_a_link_that_was_there(tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "kept").write_text("kept")
    (out := tmp_path / "out").mkdir()
    (out / "d").symlink_to(outside)
    (out / "f").symlink_to(outside / "kept")
    before = describe(outside)
    await write_tree(MemoryStore(), [Directory(b"d"), File(b"d/kept"), File(b"f")], out)
    assert describe(outside) == before


@pytest.mark.parametrize(
    "entries",
    [
        [File(b"../x")],
        [File(b"/x")],
        [Directory(b"..")],
        [Directory(b"d"), File(b"d/../../x")],
        [Directory(b"d"), File(b"d//x")],
        [Symlink(b"s", b"/"), File(b"s/x")],
        [Directory(b"s"), Symlink(b"s", b"/")],
        [HardLink(b"h", b"../x")],
        [Symlink(b"s", b"../x"), HardLink(b"h", b"s")],
        [File(b"a\0b")],
        [File(b"f", size_bytes=1, extents=[Extent(0, 2, "0" * 64)])],
    ],
)
async def test_a_tree_that_breaks_a_rule_is_refused(entries, tmp_path):
    with pytest.raises(StoreError, match="invalid tree"):
        decode_tree(msgspec.msgpack.encode({"version": 1, "entries": entries}))
    with pytest.raises(StoreError, match="invalid tree"):
        await write_tree(MemoryStore(), entries, tmp_path / "out")
    assert list(tmp_path.iterdir()) == []


async def test_a_mutated_tree_is_refused_or_stays_in_its_directory(tmp_path):
    rng, store = random.Random(1), MemoryStore()
    file = File(b"d/e/f", size_bytes=4, extents=[Extent(0, 4, await store.put(b"data"))])
    good = encode_tree(
        Tree([Directory(b"d"), Directory(b"d/e"), file, Symlink(b"d/s", b"../.."), HardLink(b"h", file.path)])
    )
    with pytest.raises(StoreError, match="version 4"):
        decode_tree(msgspec.msgpack.encode({"version": 4}))
    for number in range(2000):
        payload = bytearray(good)
        for _ in range(rng.randint(1, 3)):
            payload[rng.randrange(len(payload))] = rng.choice([*b"./sde", rng.randrange(256)])
        with contextlib.suppress(StoreError, OSError):
            await write_tree(store, decode_tree(payload).inside, tmp_path / str(number) / "out")
    assert {path.name for path in tmp_path.glob("*/*")} == {"out"}
