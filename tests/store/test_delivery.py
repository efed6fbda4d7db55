"""A store server's side of `--deliver`, on real directories."""

import asyncio
import contextlib
import errno
import os
import random
import stat

import msgspec
import pytest

from tests.support.memory_store import MemoryStore
from tests.support.scenario import files_of
from towline.client import Job
from towline.coordinator.state.admission import check_deliveries
from towline.embedded import describe_local
from towline.pilot.fence.plan import Access, plan_for
from towline.protocol.base import Refusal
from towline.protocol.delivery import Round, Target
from towline.protocol.jobs import Delivery, JobSpec, Stored
from towline.protocol.snapshot import SNAPSHOT_VERSION, Snapshot
from towline.store.api import StoreError, digest_of
from towline.store.in_place import PIECE_BYTES, Piece, data_ranges, extents_in_place, is_in_place
from towline.store.server.delivery.content import CountedFiles
from towline.store.server.delivery.destination import Destination
from towline.store.server.delivery.memory import Memory
from towline.store.server.delivery.round import DeliveryRound
from towline.store.server.in_place_reads import read_checked
from towline.store.server.private import PrivatePlaces
from towline.store.tree import Directory, Extent, File, Symlink, Tree, put_tree
from towline.store.tree_content import StoredContent
from towline.store.tree_scan import Scanner

FULL = OSError(errno.ENOSPC, "No space left on device")


class Site(MemoryStore):
    def __init__(self, top):
        super().__init__()
        self.root, self.there = top / "root", top / "root/there"
        self.root.mkdir()
        self.deliver_roots, self.private = [str(self.root)], PrivatePlaces(frozenset(), {})
        self.unrecorded = []

    async def get(self, chunk):
        return read_checked(Piece.at(chunk), self.deliver_roots) if is_in_place(chunk) else await super().get(chunk)

    async def put_manifest(self, payload, chunks=(), manifests=()):
        return await super().put_manifest(payload, [each for each in chunks if not is_in_place(each)], manifests)

    async def file(self, path, data, at=0, before=()):
        pieces = [(start, data[start : start + 3_000_000]) for start in range(0, len(data), 3_000_000)]
        extents = [Extent(at + start, len(piece), await self.put(piece)) for start, piece in pieces]
        return File(path.encode(), 0o640, 10**18 + len(self.chunks) * 10**9, at + len(data), [*before, *extents])

    async def deliver(self, *versions, **options):
        """The first of `versions` is delivered. Returns the result, and the files that may be dropped."""
        roots = []
        for entries in versions:
            snapshot = Snapshot(version=SNAPSHOT_VERSION, files=await put_tree(self, Tree(entries)), output=[])
            roots.append(Stored(root=await self.put_manifest(msgspec.msgpack.encode(snapshot)), sites=[]))
        result, offer = await self.round(roots, Memory(), **options)
        return result, {file.path: file for _, file in offer if file.site}

    async def round(self, roots, memory, owner="one", job="1", given=(), user="ann", site="a", there=None, **terms):
        directory = str(there or self.there)
        target = Target(owner=owner, job=job, user=user, site=site, directory=directory, patterns=["*.nc"])
        inputs = Stored(root=await put_tree(self, given if isinstance(given, Tree) else Tree(list(given))), sites=[])
        closes = terms.pop("closes", False)  # which a real server does in a round of its own
        order = Round(target=target, ticket=1, roots=roots, inputs=inputs, **terms)
        order.given = ("listed" if given.given else "") if isinstance(given, Tree) else "all"
        with contextlib.ExitStack() as descriptors:
            destination = Destination(order, self.deliver_roots, self.private, descriptors, memory.ledger)
            memory.follow(destination.real, is_ledger_as_left=destination.ledger.is_as_left)
            counted = CountedFiles(roots, self, memory, asyncio.Semaphore(4))
            try:
                outcome = await DeliveryRound(order, destination, counted, self.unrecorded).deliver()
            except RuntimeError:  # which stands for a crash
                self.unrecorded = []
                raise
            self.witness = destination.witness()
            if closes:
                destination.close()
            return outcome

    def arrived(self):
        return {name: data for name, data in files_of(self.there).items() if not name.startswith(".towline-delivery")}


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def dropped(file, offer):
    return msgspec.structs.replace(file, extents=extents_in_place(offer[file.path], data_ranges(file)))


@contextlib.contextmanager
def failing_from(calls, error, names=("pwrite", "fsync", "link", "rename", "mkdir", "ftruncate", "utime")):
    def failing(call):
        def counted(*arguments, **options):
            nonlocal calls
            needs_no_room = call.__name__ == "fsync" and stat.S_ISDIR(os.fstat(arguments[0]).st_mode)
            if (calls := calls - 1) < 0 and not (error is FULL and needs_no_room):
                raise error
            return call(*arguments, **options)

        return counted

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(type(error)):
        for name in names:
            patch.setattr(os, name, failing(getattr(os, name)))
        yield


async def test_files_arrive_with_their_paths_times_modes_and_holes(site):
    data = random.randbytes(5_000_000)
    sparse = await site.file("d/a.nc", data, at=9_000_000)
    sparse.mode = 0o6750
    result, offer = await site.deliver([Directory(b"d"), sparse, await site.file("log", b"1"), File(b"empty.nc")])
    assert site.arrived() == {"d/a.nc": bytes(9_000_000) + data, "empty.nc": b""} and result.written_files == 2
    status = (site.there / "d/a.nc").stat()
    assert (status.st_mtime_ns, status.st_mode & 0o7777) == (sparse.mtime_ns, 0o750) and status.st_blocks < 12_000
    assert await StoredContent([site]).are_equal(dropped(sparse, offer), sparse)


@pytest.mark.parametrize(
    ("error", "repeats_at"),
    [(RuntimeError("killed"), range(21, 26)), (OSError(errno.EIO, "I/O error"), range(21, 24)), (FULL, ())],
)
@pytest.mark.parametrize("calls", range(35))
async def test_a_crash_or_a_full_disk_at_any_call_loses_and_repeats_nothing(site, calls, error, repeats_at):
    """Calls 21 to 25 lie between a naming and its record: one other naming, two syncs, and the ledger's two writes."""
    old = await site.file("old.nc", b"first")
    old = dropped(old, (await site.deliver([old]))[1])
    newer = [await site.file("old.nc", b", more", 5, old.extents), Directory(b"d"), await site.file("d/new.nc", b"new")]
    with failing_from(calls, error):
        await site.deliver(newer, [old])
    assert site.arrived().items() <= {("old.nc", b"first"), ("old.nc", b"first, more"), ("d/new.nc", b"new")}
    is_owed = "d/new.nc" not in site.arrived() or calls in repeats_at
    (site.there / "d/new.nc").unlink(missing_ok=True)
    assert (await site.deliver(newer, [old]))[0].problem is None
    assert site.arrived() == {"old.nc": b"first, more"} | ({"d/new.nc": b"new"} if is_owed else {})
    assert await StoredContent([site]).read(old, 0, 99) == b"first"


@pytest.mark.parametrize("calls", range(32))
async def test_a_file_that_was_left_at_its_name_comes_once_and_stays_the_jobs_own_through_any_crash(site, calls):
    with failing_from(calls, RuntimeError("killed")):
        await site.deliver([file := await site.file("a.nc", b"first")])
    had_arrived = (site.there / "a.nc").exists()
    result, offer = await site.deliver([file])
    assert result.written_files == (not had_arrived) and list(offer) == [b"a.nc"]
    await site.deliver([await site.file("a.nc", b"second")])
    assert site.arrived() == {"a.nc": b"second"} and not list(site.there.glob(".towline-delivery/*/pieces/*"))


async def test_a_job_that_falls_back_gets_its_older_file_again(site):
    old = await site.file("a.nc", b"first")
    old, new = dropped(old, (await site.deliver([old]))[1]), await site.file("a.nc", b"second")
    await site.deliver([new], [old])
    await site.deliver([old])
    assert site.arrived() == {"a.nc": b"first"}
    await site.deliver([new])
    assert not list(site.there.glob(".towline-delivery/*/pieces/*"))


async def test_other_chunks_of_the_same_bytes_are_no_change_and_other_bytes_of_the_same_time_are(site):
    await site.deliver([first := await site.file("a.nc", b"abcd")])
    repacked = msgspec.structs.replace(first, extents=[Extent(0, 4, await site.put(b"..abcd"), 2)])
    assert (await site.deliver([repacked]))[0].written_files == 0
    await site.deliver([msgspec.structs.replace(first, extents=[Extent(0, 4, await site.put(b"dcba"))])])
    assert site.arrived() == {"a.nc": b"dcba"}


async def test_nothing_of_a_user_or_of_another_job_is_overwritten(site):
    first = [await site.file(f"{name}.nc", b"one") for name in ("edited", "other", "shared")]
    await site.deliver(first)
    (site.there / "edited.nc").write_text("two")
    result, offer = await site.deliver([await site.file("other.nc", b"two"), first[2]], owner="two")
    assert "other.nc at a: Something that the job has not delivered" in result.problem and list(offer) == [b"shared.nc"]
    result, offer = await site.deliver([await site.file(each.path.decode(), b"three") for each in first])
    assert "edited.nc and 1 more file" in result.problem and list(offer) == [b"other.nc"]
    assert site.arrived() == {"edited.nc": b"two", "other.nc": b"three", "shared.nc": b"one"}


@pytest.mark.parametrize("calls", range(20))
async def test_bytes_that_are_made_anew_come_again_and_whole_if_their_copy_has_gone(site, calls):
    await site.deliver([file := await site.file("a.nc", b"same")])
    for version in (file, msgspec.structs.replace(file, mtime_ns=file.mtime_ns + 1)):
        (site.there / "a.nc").unlink()
        with failing_from(calls, RuntimeError("killed"), ("pwrite", "fsync", "link", "rename", "unlink")):
            await site.deliver([version], job="2")
        assert (await site.deliver([version], job="2"))[0].problem is None
        assert site.arrived() == {"a.nc": b"same"}


async def test_a_rerun_does_not_drop_a_file_whose_copy_was_edited(site):
    await site.deliver([file := await site.file("a.nc", b"same")])
    (site.there / "a.nc").write_text("edit")
    result, offer = await site.deliver([file], job="2")
    assert "in the way" in result.problem and not offer and site.arrived() == {"a.nc": b"edit"}


@pytest.mark.parametrize("calls", range(48))
async def test_one_heir_replaces_a_file_that_it_was_given_and_the_old_one_stays_readable(site, calls):
    old = await site.file("a.nc", b"first")
    in_place = dropped(old, (await site.deliver([old]))[1])
    await site.deliver([old], owner="heir", given=[old])
    new = await site.file("a.nc", b", more", 5, in_place.extents)
    with failing_from(calls, RuntimeError("killed")):
        await site.deliver([new], owner="heir", given=[old])
    if any(map(os.path.islink, site.there.glob(".towline-delivery/*/*"))):
        assert (
            "in the way" in (await site.deliver([await site.file("a.nc", b"x")], owner="rival", given=[old]))[0].problem
        )
    await site.deliver([new], owner="heir", given=[old])
    assert site.arrived() == {"a.nc": b"first, more"}
    await site.deliver([await site.file("a.nc", b"last")], owner="heir", given=[old])
    assert site.arrived() == {"a.nc": b"last"} and await StoredContent([site]).read(in_place, 0, 99) == b"first"


@pytest.mark.parametrize("is_dropped", [False, True])
async def test_a_slow_heir_need_not_deliver_what_it_left_alone_and_another_has_replaced(site, is_dropped):
    old = await site.file("a.nc", b"first")
    in_place = dropped(old, (await site.deliver([old]))[1])
    old = in_place if is_dropped else old
    await site.deliver([await site.file("a.nc", b"second")], owner="next-leg", given=[old])
    assert (await site.deliver([old], owner="plots", given=[old]))[0].problem is None
    assert await StoredContent([site]).read(in_place, 0, 99) == b"first"
    disguised = msgspec.structs.replace(await site.file("a.nc", b"fifth"), mtime_ns=old.mtime_ns)
    assert "in the way" in (await site.deliver([disguised], owner="plots", given=[old]))[0].problem
    assert site.arrived() == {"a.nc": b"second"}


async def test_an_heir_leaves_an_edited_file_alone_and_does_not_miss_a_sparse_one(site):
    files = [await site.file("edited.nc", b"one"), await site.file("sparse.nc", b"end", at=9_000_000)]
    offer = (await site.deliver(files))[1]
    given = [dropped(file, offer) for file in files]
    (site.there / "sparse.nc").unlink(), (site.there / "edited.nc").write_text("two")
    assert (await site.deliver(given, owner="heir", given=given))[0].problem is None
    assert (await site.deliver([await site.file("edited.nc", b"new")], owner="heir", given=given))[0].problem
    assert site.arrived() == {"edited.nc": b"two"}


async def test_the_list_of_delivered_files_is_no_input_of_a_later_job(site):
    await site.deliver([await site.file("a.nc", b"a")])
    assert list(Scanner().scan(site.there).inside) == [bytes(site.there / "a.nc")]


async def test_a_file_is_offered_with_the_links_that_gave_it_its_place(site):
    entries = [await site.file("a", b"a"), Symlink(b"b", b"a"), Symlink(b"latest.nc", b"b")]
    assert (await site.deliver(entries))[1][b"a"].links == [b"latest.nc", b"b"]


async def test_no_link_leads_a_write_or_a_read_out_of_the_roots(site, tmp_path):
    (outside := tmp_path / "outside").mkdir(), site.there.mkdir()
    (outside / "private").write_bytes(b"private")
    (site.there / "d").symlink_to(outside), (site.there / "a.nc").symlink_to(outside / "private")
    entries = [await site.file("a.nc", b"job"), Directory(b"d"), await site.file("d/b.nc", b"job")]
    assert "and 1 more file" in (await site.deliver(entries))[0].problem
    with pytest.raises(StoreError, match=r"a\.nc at a"):
        await site.get(Piece(digest_of(b"private"), 0, "a", bytes(site.there / "a.nc")).address)
    site.there /= "d"
    with pytest.raises(PermissionError, match="deliver_roots"):
        await site.deliver(entries)
    assert files_of(outside) == {"private": b"private"}


async def test_only_a_whole_piece_with_the_right_hash_is_read(site):
    (path := site.root / "file").write_bytes(data := random.randbytes(PIECE_BYTES + 9))
    assert await site.get(Piece(digest_of(data[-9:]), 1, "a", bytes(path)).address) == data[-9:]
    with pytest.raises(StoreError, match="has been changed"):
        await site.get(Piece(digest_of(data[:1]), 0, "a", bytes(path)).address)


def test_each_user_delivers_and_reads_only_below_their_own_root(tmp_path):
    home = describe_local(tmp_path / "home", ["a"])

    def submit(directory, site="a", *, is_fenced=True):
        spec = JobSpec(programs=[], inputs="", deliveries=[Delivery(pattern="*", site=site, directory=str(directory))])
        check_deliveries([spec], "ann", home.deployment, is_fenced=is_fenced)

    submit("/anywhere", is_fenced=False)
    with pytest.raises(Refusal, match="allows no directory"):
        submit("/anywhere")
    home.deployment.sites["a"].deliver_roots = [f"{tmp_path}/{{user}}", "/usr/share"]
    submit(tmp_path / "ann/run")
    for directory in (tmp_path / "bob", tmp_path / "anna", f"{tmp_path}/ann/../bob"):
        with pytest.raises(Refusal, match="cannot be delivered"):
            submit(directory)
    with pytest.raises(Refusal, match="no site 'b'"):
        submit(tmp_path / "ann", "b")
    (tmp_path / "ann").mkdir()
    plan = plan_for(home, "a", "ann", {}, [])
    assert [plan.access(f"{tmp_path}/{user}/run") for user in ("ann", "bob")] == [Access.READ, Access.HIDDEN]
    assert plan.access("/usr/share/run") is Access.HIDDEN


@pytest.mark.parametrize("text", ["*.nc", "*.nc:kestrel", "*.nc:kestrel:relative", "../*.nc:kestrel:/dir", ":a:/dir"])
def test_a_malformed_option_is_refused(text):
    with pytest.raises(ValueError, match="`deliver`"):
        Job(ranks=1, command="true", deliver=text)
