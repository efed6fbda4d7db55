"""What a fetch sends, and what it leaves behind when it cannot finish."""

import asyncio
import os
import random
import subprocess
import sys

import pytest

from tests.support.memory_store import MemoryStore
from towline.client.fetching import commit
from towline.client.fetching.destination import Fetch, write_job
from towline.client.fetching.receipts import write_receipts
from towline.protocol.base import Refusal
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.tree import Directory, Extent, File, Tree, read_tree
from towline.store.tree_in import TreeUploader
from towline.store.tree_patterns import Patterns


class Store(MemoryStore):
    sent_bytes, fails_after_bytes = 0, float("inf")

    async def get(self, chunk):
        data = await super().get(chunk)
        if self.sent_bytes >= self.fails_after_bytes:
            await asyncio.sleep(0.2)
            raise StoreError("the link is down")
        self.sent_bytes += len(data)
        return data

    async def file(self, path, *pieces):
        extents, size = [], 0
        for piece in pieces:
            extents.append(Extent(size, len(piece), await self.put(piece)))
            size += len(piece)
        return File(path, 0o644, 10**18 + size, size, extents)

    async def fetch(self, entries, directory, job="1", fetch=None, follows=()):
        """Returns the bytes that were sent."""
        before = self.sent_bytes
        await write_job(fetch or Fetch(), self, job, Tree([], had=list(follows)), Tree(entries), directory)
        return self.sent_bytes - before


def contents(top):
    return {str(path.relative_to(top)): path.read_bytes() for path in top.rglob("*") if path.is_file()}


async def test_only_what_is_missing_is_sent(tmp_path):
    store, out, old, new = Store(), tmp_path / "out", os.urandom(5000), os.urandom(300)
    first = [await store.file(b"history", old), await store.file(b"grid", b"g" * 70)]
    assert await store.fetch(first, out) == 5070
    assert await store.fetch(first, out) == 0
    (out / "grid").unlink()
    with (out / "history").open("rb") as followed:
        assert await store.fetch([await store.file(b"history", old, new), first[1]], out) == 370
        assert followed.read() == old + new
    assert contents(out) == {"history": old + new, "grid": b"g" * 70}


async def test_a_file_that_jobs_share_is_sent_once(tmp_path):
    store, grid = Store(), os.urandom(5000)
    trees = [[await store.file(b"grid", grid), await store.file(b"own", b"%d" % job)] for job in range(6)]

    async def fetch_all(jobs):
        shared, before = Fetch(), store.sent_bytes
        await asyncio.gather(*(store.fetch(trees[job], tmp_path / str(job), str(job), shared) for job in jobs))
        return store.sent_bytes - before

    assert await fetch_all(range(6)) == 5006
    assert [contents(tmp_path / str(job)) for job in range(6)] == [{"grid": grid, "own": b"%d" % n} for n in range(6)]
    assert (tmp_path / "0/grid").stat().st_nlink == 1


async def test_a_fetch_that_breaks_off_goes_on_where_it_was(tmp_path):
    store, out, pieces = Store(), tmp_path / "out", [os.urandom(1000) for _ in range(40)]
    await store.fetch([await store.file(b"big", b"earlier")], out, job="0")
    entries = [await store.file(b"big", *pieces)]
    store.fails_after_bytes = store.sent_bytes + 30_000
    with pytest.raises(StoreError):
        await store.fetch(entries, out, follows=[0])
    assert (out / "big").read_bytes() == b"earlier"
    store.fails_after_bytes = float("inf")
    assert await store.fetch(entries, out, follows=[0]) == 10_000
    assert contents(out) == {"big": b"".join(pieces)}


KILLED = """
import asyncio, os, sys
from pathlib import Path
from tests.client.test_fetching import Store, versions

async def main():
    store, calls = Store(), int(sys.argv[2])
    entries = (await versions(store))[1]

    def die(event, _):
        nonlocal calls
        calls -= event in ("open", "os.rename", "os.remove", "os.utime", "os.truncate", "os.chmod")
        if calls == 0 and event != "os.kill":
            os.kill(os.getpid(), 9)

    sys.addaudithook(die)
    await store.fetch(entries, Path(sys.argv[1]))
asyncio.run(main())
"""


async def versions(store):
    """Three checkpoints of one job."""
    logs = [await store.file(b"log", *[b"a", b"b", b"c"][:count]) for count in (1, 2, 3)]
    return [
        [logs[0]],
        [logs[1], Directory(b"gone"), await store.file(b"gone/f", b"f"), await store.file(b"new", b"1")],
        [logs[2], await store.file(b"new", b"22")],
    ]


async def test_a_fetch_that_is_killed_at_any_step_leaves_nothing_that_a_retry_does_not_remove(tmp_path):
    store = Store()
    first, _, last = await versions(store)
    for calls in range(1, 200, 2):
        await store.fetch(first, out := tmp_path / str(calls))
        done = await asyncio.to_thread(subprocess.run, [sys.executable, "-c", KILLED, out, str(calls)])
        await store.fetch(last, out)
        assert {"gone/f": b"f"} | contents(out) == {"log": b"abc", "new": b"22", "gone/f": b"f"}, calls
        if done.returncode != -9:
            break
    assert done.returncode == 0 and calls > 10


class Killed(BaseException):
    """Nothing clears up after it."""


async def submitted(store, directory, text, *pieces, appended):
    """A job that was given `table`, and left `pieces` in it. Returns what brings that back."""
    directory.mkdir()
    (directory / "table").write_bytes(text)
    inputs = await read_tree(store, await TreeUploader(store).put_directory(directory))
    write_receipts([("1", directory)])
    at = [entry.path for entry in inputs.entries].index(b"table")
    output = Tree([await store.file(b"table", *pieces)], inputs.paths, origins=[at], rewritten=[] if appended else [0])
    return lambda job="1", **options: write_job(Fetch(**options), store, job, inputs, output, directory)


def append(path, text):
    with path.open("ab") as file:
        file.write(text)


@pytest.mark.parametrize("error", [Killed(), OSError(28, "No space left on device")], ids=["killed", "full"])
@pytest.mark.parametrize("after", [b"", b"later\n"])
@pytest.mark.parametrize("done_lines", [0, 1, 3])
async def test_an_append_that_breaks_off_repeats_and_loses_no_line(tmp_path, monkeypatch, done_lines, after, error):
    lines, table = b"line 1\nline 2\nline 3\n", tmp_path / "in/table"
    fetch = await submitted(Store(), table.parent, b"head\n", b"head\n", lines, appended=True)
    append(table, b"mine\n")

    def break_off(_):
        append(table, lines[: 7 * done_lines])
        raise error

    with monkeypatch.context() as patch, pytest.raises((Killed, Refusal)):
        patch.setattr(commit, "append", break_off)
        await fetch()
    append(table, after)
    if done_lines or (after and isinstance(error, Killed)):  # no record says whose the new bytes are
        with pytest.raises(Refusal, match=r"a killed fetch.*take out any that it has.*--append.*--replace"):
            await fetch()
        assert table.read_bytes() == b"head\nmine\n" + lines[: 7 * done_lines] + after
        table.write_bytes(b"head\nmine\n" + after)
        await fetch(on_conflict="append")
    await fetch()
    await fetch()
    assert contents(table.parent) == {"table": b"head\nmine\n" + after + lines}


async def test_fetching_after_run_or_after_another_job_repeats_no_line(tmp_path):
    fetch = await submitted(Store(), tmp_path / "in", b"head\n", b"head\n", b"line\n", appended=True)
    await fetch("1", mirrors=True)
    await fetch("1")
    await fetch("2", mirrors=True)
    await fetch("1")
    assert contents(tmp_path / "in") == {"table": b"head\nline\nline\n"}


@pytest.mark.parametrize("edit", [b"", b"new nld MY!", b"new nld old", b"old new new"])
async def test_an_edit_just_after_a_write_in_place_was_killed_is_kept(tmp_path, monkeypatch, edit):
    table = tmp_path / "in/table"
    fetch = await submitted(Store(), table.parent, b"old old old", b"new ", b"new new", appended=False)

    def break_off(*_):
        table.write_bytes(b"new old old")
        raise Killed

    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(commit, "_change_in_place", break_off)
        await fetch()
    inode = table.stat().st_ino
    if edit:
        table.write_bytes(edit)
    await fetch()
    assert contents(table.parent) == {"table": b"new new new"} | ({"table.yours": edit} if edit else {})
    assert (table.stat().st_ino == inode) == (not edit)


def edit_unseen(path, text):
    """As within one second on Lustre, or by a tool that puts the time back."""
    before = path.stat()
    while path.stat().st_ctime_ns == before.st_ctime_ns:
        path.write_bytes(text)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


async def test_an_input_that_was_edited_with_its_size_and_time_kept_is_not_overwritten(tmp_path):
    fetch = await submitted(Store(), tmp_path / "in", b"dt=600", b"dt=450", appended=False)
    edit_unseen(tmp_path / "in/table", b"dt=300")
    await fetch(mirrors=True)
    assert contents(tmp_path / "in") == {"table": b"dt=450", "table.yours": b"dt=300"}


async def test_nor_is_a_fetched_file_and_a_changed_mode_is_no_edit(tmp_path):
    store, out = Store(), tmp_path / "out"
    first = [await store.file(name, b"one") for name in (b"edited", b"locked")]
    await store.fetch(first, out)
    edit_unseen(out / "edited", b"own")
    (out / "locked").chmod(0o600)
    await store.fetch([await store.file(each.path, b"next") for each in first], out, "2", follows=[1])
    assert contents(out) == {"edited": b"next", "edited.yours": b"own", "locked": b"next"}


async def test_drafts_of_the_first_release_are_removed(tmp_path):
    (tmp_path / "out/d").mkdir(parents=True)
    (tmp_path / "out/d/.towline-0123456789abcdef").touch()
    await Store().fetch([Directory(b"d")], tmp_path / "out")
    assert contents(tmp_path / "out") == {}


async def test_a_full_disk_is_named_and_the_old_files_stay(tmp_path):
    store, out = Store(), tmp_path / "out"
    out.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", out], check=True)
    try:
        await store.fetch([await store.file(b"big", b"old")], out)
        with pytest.raises(Refusal, match=f"cannot write {out}/big: No space left"):
            await store.fetch([await store.file(b"big", os.urandom(MAX_CHUNK_BYTES))], out, job="2")
        assert contents(out) == {"big": b"old"}
    finally:
        subprocess.run(["umount", "-l", out], check=True)


async def test_nothing_is_written_through_a_link_of_the_users(tmp_path):
    store, out, elsewhere = Store(), tmp_path / "out", tmp_path / "elsewhere"
    for directory in (out, elsewhere):
        directory.mkdir()
    (elsewhere / "kept").write_text("kept")
    (out / "d").symlink_to(elsewhere)
    (out / "f").symlink_to(elsewhere / "kept")
    await store.fetch([Directory(b"d"), await store.file(b"d/kept", b"1"), await store.file(b"f", b"2")], out)
    assert contents(elsewhere) == {"kept": b"kept"}
    assert sorted(os.listdir(out)) == ["d", "d.yours", "f", "f.yours"]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_chain", [False, True])
async def test_one_random_directory_after_another_is_fetched_into_the_same_place(tmp_path, seed, is_chain):
    rng, store, out = random.Random(seed), Store(), tmp_path / "out"
    for job in range(6):
        (source := tmp_path / f"in{job}").mkdir()
        directories, files = [source], []
        for _ in range(25):
            if os.path.lexists(path := rng.choice(directories) / rng.choice("abcd")):
                continue
            kind = rng.choice("ddffhs" if files else "df")
            if kind == "d":
                path.mkdir()
                directories.append(path)
            elif kind == "f":
                path.write_bytes(rng.randbytes(rng.choice([0, 9, 300_000])))
                files.append(path)
            elif kind == "h":
                path.hardlink_to(rng.choice(files))
            else:
                path.symlink_to("nowhere")
        tree = await read_tree(store, await TreeUploader(store).put_directory(source))
        tree.had, earlier = list(range(job)) * is_chain, set(contents(out).values())
        set_aside = await write_job(Fetch(), store, str(job), tree, tree, out)
        assert set_aside == [] if is_chain else set(contents(out).values()) >= earlier
        assert contents(out).items() >= contents(source).items()
        assert not list(out.rglob(".towline-*"))


@pytest.mark.parametrize(
    ("include", "exclude", "expected"),
    [
        (["*.nc"], [], "a.nc h/1.nc h/old/2.nc"),
        (["h/*.nc"], [], "h/1.nc"),
        (["./*.nc"], [], "a.nc"),
        (["h/**/*.nc", "log"], [], "h/1.nc h/old/2.nc log"),
        (["h/"], ["old"], "h/1.nc"),
        ([], ["*.nc"], "log x[1]"),
        (["[0-1].n?", "x[[]1]"], [], "h/1.nc x[1]"),
        (["[!a1].nc"], [], "h/old/2.nc"),
        (["*a" * 40 + "b"], [], ""),
    ],
)
async def test_patterns_choose_files(tmp_path, include, exclude, expected):
    store = Store()
    files = [await store.file(name, b"x") for name in (b"a.nc", b"h/1.nc", b"h/old/2.nc", b"log", b"x[1]")]
    patterns = Patterns(include, exclude)
    await store.fetch([Directory(b"h"), Directory(b"h/old"), *files], tmp_path / "out", fetch=Fetch(patterns=patterns))
    assert sorted(contents(tmp_path / "out")) == expected.split()
    assert patterns.choose(b"a" * 200) == (not include)


@pytest.mark.parametrize("pattern", ["", "/abs/*.nc", "../x", "[z-a]", "**/a/**/b/**/c"])
def test_a_bad_pattern_is_refused(pattern):
    with pytest.raises(Refusal, match="pattern"):
        Patterns([pattern])


async def test_a_file_sets_another_jobs_folder_aside_but_not_the_users(tmp_path):
    store, out, trees = Store(), tmp_path / "out", []
    for job, name in (("1", "restart/a"), ("2", "restart")):
        (path := tmp_path / job / name).parent.mkdir(parents=True)
        path.write_text(job)
        trees.append(await read_tree(store, await TreeUploader(store).put_directory(tmp_path / job)))
    (out / "restart/notes").mkdir(parents=True)
    with pytest.raises(Refusal, match="a directory is there"):
        await write_job(Fetch(), store, "2", trees[1], trees[1], out)
    (out / "restart").rename(out / "away")
    await write_job(Fetch(), store, "1", trees[0], trees[0], out)
    assert await write_job(Fetch(), store, "2", trees[1], trees[1], out) == [out / "restart.yours"]
    assert [(out / name).read_text() for name in ("restart.yours/a", "restart")] == ["1", "2"]
