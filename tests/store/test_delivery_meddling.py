"""Users take, link and edit files in a destination at any time. A delivery believes only its record and the content."""

import contextlib
import errno
import itertools
import os
import random
import shutil
import threading

import msgspec
import pytest

from tests.store.test_delivery import dropped, site  # noqa: F401
from tests.support.scenario import files_of
from towline.store.api import StoreError, digest_of
from towline.store.in_place import Piece
from towline.store.server.delivery.destination import Destination
from towline.store.tree import Directory, File
from towline.store.tree_content import StoredContent

# ruff: noqa: F811


def edit(path, data):
    """Keeps its size and time. Only the time of its last change, which no user can set, moves on."""
    before = path.stat()
    with path.open("r+b") as file:
        file.write(data)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    while path.stat().st_ctime_ns == before.st_ctime_ns:
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


async def read(site, file):
    return await StoredContent([site]).read(file, 0, file.size_bytes)


async def deliver_and_drop(site, path, data, *folders, **options):
    file = await site.file(path, data)
    return dropped(file, (await site.deliver([*folders, file], **options))[1])


@pytest.mark.parametrize("deed", [os.rename, os.link, lambda draft, _: edit(draft, b"wrong")])
async def test_a_file_arrives_although_its_draft_is_taken_linked_or_changed(site, tmp_path, monkeypatch, deed):
    def install(*arguments, install=Destination.install):
        deed(*site.there.glob(".towline-delivery/*/drafts/*"), tmp_path / "elsewhere")
        monkeypatch.undo()
        return install(*arguments)

    monkeypatch.setattr(Destination, "install", install)
    await site.deliver([file := await site.file("a.nc", b"right")])
    assert list((await site.deliver([file]))[1]) == [b"a.nc"] and site.arrived() == {"a.nc": b"right"}


async def test_an_offer_holds_while_its_ledger_grows_or_moves_and_not_once_that_is_made_anew(site):
    await site.deliver([file := await site.file("a.nc", b"a")])
    witness = site.witness
    await site.deliver([file, other := await site.file("b.nc", b"b")])
    site.there.symlink_to(site.there.rename(site.root / "larger"))
    assert witness.is_intact()
    site.there.unlink(), shutil.rmtree(site.root / "larger")
    assert not witness.is_intact()
    await site.deliver([other])
    assert not witness.is_intact()


async def test_a_file_that_was_only_inherited_as_dropped_is_written_once_the_stores_have_it(site):
    in_place = dropped(file := await site.file("a.nc", b"a"), (await site.deliver([file]))[1])
    shutil.rmtree(site.there)
    await site.deliver([in_place], [file])
    await site.deliver([file])
    assert site.arrived() == {"a.nc": b"a"}


async def test_each_site_has_a_ledger_of_its_own_and_they_do_not_hold_each_other_up(site):
    for data in (b"first", b"second"):
        file = await site.file("a.nc", data)
        assert [(await site.deliver([file], site=name))[0].problem for name in "ab"] == [None, None]
    assert len(list(site.there.glob(".towline-delivery/*/ledger"))) == 2


@pytest.mark.parametrize("job", "12")
async def test_an_edit_stays_although_the_file_was_entered_again(site, job):
    file = await deliver_and_drop(site, "a.nc", b"ebb")
    await site.deliver([msgspec.structs.replace(file, mode=0o600)], job=job)
    assert (site.there / "a.nc").stat().st_mode & 0o777 == 0o600
    edit(site.there / "a.nc", b"low")
    assert "in the way" in (await site.deliver([await site.file("a.nc", b"flood")], job=job))[0].problem
    assert site.arrived() == {"a.nc": b"low"}


@pytest.mark.parametrize(
    ("mode", "data", "kept"), [("r+b", b"low", b"low"), ("ab", b", low", b"ebb, low"), ("r+b", b"ebb", b"flood")]
)
async def test_an_edit_just_before_the_rename_stays(site, monkeypatch, mode, data, kept):
    def rename(source, name, **folders):
        monkeypatch.undo()
        with (site.there / "a.nc").open(mode) as file:
            file.write(data)
        os.rename(source, name, **folders)

    await site.deliver([await site.file("a.nc", b"ebb")])
    monkeypatch.setattr(os, "rename", rename)
    await site.deliver([new := await site.file("a.nc", b"flood")])
    result, offer = await site.deliver([new])
    assert site.arrived() == {"a.nc": kept} and (site.there / "a.nc").stat().st_mode & 0o777 == 0o640
    assert bool(offer) == (kept == b"flood") == (result.problem is None)
    (site.there / "a.nc").unlink()
    assert (await site.deliver([new]))[0].problem is None
    assert kept == b"flood" or site.arrived() == {"a.nc": b"flood"}


async def test_a_rerun_does_not_drop_a_file_for_a_damaged_copy(site):
    await site.deliver([file := await site.file("a.nc", b"same")])
    edit(site.there / "a.nc", bytes(4))
    result, offer = await site.deliver([file], job="2")
    assert "a.nc" in result.problem and not offer


async def test_a_file_that_is_put_back_with_another_time_is_the_jobs_own(site):
    old = await deliver_and_drop(site, "a.nc", b"first")
    (site.there / "a.nc").unlink(), (site.there / "a.nc").write_bytes(b"first")
    await site.deliver([await site.file("a.nc", b", more", 5, old.extents)], [old])
    assert site.arrived() == {"a.nc": b"first, more"}


async def test_replaced_data_is_kept_in_a_destination_that_has_moved(site):
    aside = msgspec.structs.replace(await deliver_and_drop(site, "a.nc", b"first"), path=b"aside")
    site.there.symlink_to(site.there.rename(site.root / "larger"))
    await site.deliver([await site.file("a.nc", b"second"), aside])
    assert site.arrived() == {"a.nc": b"second"} and await read(site, aside) == b"first"


async def test_a_kept_piece_stays_while_the_file_that_had_it_again_is_away(site):
    old, new = await deliver_and_drop(site, "a.nc", b"first"), await site.file("a.nc", b"second")
    await site.deliver([new], [old])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Destination, "delete_pieces", lambda *_: None)
        await site.deliver([old])
    (site.there / "a.nc").unlink()
    await site.deliver([old])
    assert await read(site, old) == b"first"


async def test_a_file_that_moves_up_is_named_by_its_new_copy(site):
    moved = msgspec.structs.replace(await deliver_and_drop(site, "d/a.nc", b"a", Directory(b"d")), path=b"a.nc")
    assert (await site.deliver([moved]))[1][b"a.nc"].place == bytes(site.there / "a.nc")
    assert not (await site.deliver([moved], other_destinations=[("a", str(site.there / "d"))]))[1]


async def test_only_destinations_are_read_behind_a_linked_folder_of_a_user(site, tmp_path):
    (real := tmp_path / "lustre3").mkdir(), (site.root / "ann").symlink_to(real)
    site.deliver_roots, site.there = [f"{site.root}/{{user}}"], site.root / "ann/run"
    assert await read(site, await deliver_and_drop(site, "a.nc", b"a")) == b"a"
    (real / "private").write_bytes(b"b")
    with pytest.raises(StoreError, match="private at a"):
        await site.get(Piece(digest_of(b"b"), 0, "a", bytes(real / "private")).address)


async def test_new_folders_get_their_modes_and_drafts_are_private(site):
    await site.deliver([Directory(b"d", 0o700), Directory(b"d/e", 0o575), await site.file("d/e/a.nc", b"a")])
    folders = site.there / "d", site.there / "d/e", *site.there.glob(".towline-delivery/*/drafts")
    assert [each.stat().st_mode & 0o777 for each in folders] == [0o700, 0o775, 0o700]


@pytest.mark.parametrize(("umask", "modes"), [(0o002, [0o775, 0o770, 0o711]), (0o022, [0o755, 0o750, 0o711])])
async def test_the_site_decides_whether_those_who_may_read_a_new_folder_may_write_there(site, umask, modes):
    folders = [Directory(b"d", 0o755), Directory(b"d/e", 0o750), Directory(b"d/e/f", 0o711)]
    before = os.umask(umask)
    try:
        await site.deliver([*folders, await site.file("d/e/f/a.nc", b"a")])
    finally:
        os.umask(before)
    assert [(site.there / each.path.decode()).stat().st_mode & 0o777 for each in folders] == modes


@pytest.mark.parametrize(
    ("folder", "file", "left"),
    [(0o755, 0o644, 0o644), (0o750, 0o644, 0o640), (0o700, 0o644, 0o600), (0o755, 0o600, 0o600)],
)
async def test_what_a_completed_job_leaves_can_be_read_by_just_those_who_can_read_its_files(site, folder, file, left):
    for job in "12":
        version = msgspec.structs.replace(await site.file("d/a.nc", job.encode()), mode=file)
        await site.deliver([Directory(b"d", folder), version, File(b"open.nc", 0o644)], job=job, closes=True)
    state = site.there / ".towline-delivery"
    assert [(state / name).stat().st_mode & 0o777 for name in files_of(state)] == [left, left]


async def test_a_rerun_adds_nothing_to_a_ledger_that_others_could_open(site):
    await site.deliver([File(b"open.nc", 0o644)], closes=True)
    with (ledger := site.there / ".towline-delivery/one.a/ledger").open("rb") as held:
        await site.deliver([File(b"secret.nc", 0o600)], job="2")
        assert b"secret" not in held.read() and ledger.stat().st_mode & 0o777 == 0o600


async def test_a_copy_of_another_destinations_ledger_stays_in_the_stores(site):
    folders = [Directory(b"copy.nc"), Directory(b"copy.nc/.towline-delivery")]
    files = [await site.file(f"copy.nc/{name}", b"a") for name in (".towline-delivery/ledger", "a")]
    result, offer = await site.deliver(folders + files)
    assert result.problem is None and list(offer) == [b"copy.nc/a"] and site.arrived() == {"copy.nc/a": b"a"}


async def test_a_draft_gets_the_group_that_its_folder_gives_to_new_files(site, monkeypatch):
    (folder := site.there / "d").mkdir(parents=True), folder.chmod(0o2770)
    groups = []
    monkeypatch.setattr(os, "fchown", lambda _, __, group: groups.append(group))
    await site.deliver([await site.file("a.nc", b"a"), Directory(b"d"), await site.file("d/a.nc", b"a")])
    assert groups == [folder.stat().st_gid]


@pytest.mark.parametrize(("make", "words"), [("write_text", "in the way"), ("symlink_to", "a symbolic link")])
async def test_what_lies_in_place_of_a_folder_is_named(site, make, words):
    site.there.mkdir(), getattr(site.there / "d", make)(".")
    entries = [Directory(b"d"), Directory(b"d/e"), await site.file("d/e/a.nc", b"a")]
    assert f"{site.there}/d is {words}" in (await site.deliver(entries))[0].problem
    (site.there / "d").unlink()
    assert (await site.deliver(entries))[0].problem is None


async def test_a_folder_on_another_file_system_is_named(site, monkeypatch):
    (folder := site.there / "d").mkdir(parents=True)

    def fstat(fd, plain=os.fstat):
        mode, inode, device, *rest = status = plain(fd)
        return os.stat_result((mode, inode, device + 1, *rest)) if inode == folder.stat().st_ino else status

    monkeypatch.setattr(os, "fstat", fstat)
    result, _ = await site.deliver([Directory(b"d"), await site.file("d/a.nc", b"a")])
    assert f"{folder} lies on another file system" in result.problem


class Meddler:
    """Acts between any two of a round's calls, but for the one between a last look at a file and its replacement."""

    CALLS = "pwrite", "pread", "fsync", "link", "mkdir", "unlink", "ftruncate", "open"

    def __init__(self, there, aside, draw):
        self._there, self._draw, self._turn, self._is_acting = there, draw, threading.RLock(), False
        self._names = (aside / str(number) for number in itertools.count())
        self.seen, self.edits = set(), {}
        aside.mkdir()

    @contextlib.contextmanager
    def at_work(self):
        with pytest.MonkeyPatch.context() as patch:
            for name in self.CALLS:
                patch.setattr(os, name, self._before(getattr(os, name)))
            yield

    def _before(self, call):
        def meddle_and_call(*arguments, **options):
            with self._turn:
                if not self._is_acting and (draw := self._draw.random()) < 0.03:
                    if draw < 0.002:
                        raise OSError(errno.EIO, "Input/output error")
                    self._is_acting = True
                    self._act()
                    self._is_acting = False
                return call(*arguments, **options)

        return meddle_and_call

    def look(self):
        now = {path: path.read_bytes() for path in self._there.glob("*.nc")}
        assert self.edits.items() <= now.items()
        self.seen |= {(path.name, data) for path, data in now.items()}

    def _act(self):
        self.look()
        if not (files := sorted(path for path in self._there.rglob("*") if path.is_file())):
            return
        path, deed = self._draw.choice(files), self._draw.choice(["take", "link"] * 5 + ["edit", "edit", "move"])
        if deed == "take":
            path.rename(next(self._names)), self.edits.pop(path, None)
        elif deed == "link":
            os.link(path, next(self._names))
        elif deed == "move":
            self._there.rename(next(self._names)), self.edits.clear()
        elif path.suffix == ".nc":
            edit(path, self._draw.randbytes(8))
            self.edits[path] = path.read_bytes()


@pytest.mark.parametrize("seed", range(20))
async def test_whatever_a_user_does_each_offered_file_has_arrived_and_no_edit_is_lost(site, tmp_path, seed):
    draw, files, contents, offered = random.Random(seed), {}, {}, 0
    user = Meddler(site.there, tmp_path / "aside", random.Random(-seed))
    for _ in range(40):
        name = f"{draw.randrange(5)}.nc"
        contents[name] = draw.randbytes(16)
        files[name], offer = await site.file(name, contents[name]), {}
        with user.at_work() if offered else contextlib.nullcontext(), contextlib.suppress(OSError):
            _, offer = await site.deliver([files[each] for each in sorted(files)])
        user.look()
        if offer and site.witness.is_intact():
            offered += len(offer)
            assert {(name, contents[name]) for name in map(bytes.decode, offer)} <= user.seen
    assert offered and files_of(tmp_path / "aside")
