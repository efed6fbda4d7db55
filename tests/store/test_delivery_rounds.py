"""A round that skips what earlier ones have dealt with does just what one that reads everything does."""

import collections
import itertools
import random
import stat

import msgspec
import pytest

from tests.store.test_delivery import Site
from tests.support.scenario import files_of
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import SNAPSHOT_VERSION, Snapshot
from towline.store.api import digest_of
from towline.store.in_place import extents_in_place
from towline.store.paged.names import ROOT, TOPS, WORK
from towline.store.paged.records import Piece, Record, Share, encode_page, entry_of
from towline.store.paged.tree import PagedTree, StoredPage
from towline.store.server.delivery.memory import Memory
from towline.store.tree import TREE_VERSION
from towline.store.tree_content import StoredContent

DEEDS = ("file", "file", "file", "append", "rename", "hard", "remove", "link", "retarget", "folder", "move", "alias")


class PagedJob(Site):
    """Its records lie in pages of three, and another node has written every second file."""

    def __init__(self, top):
        top.mkdir(), super().__init__(top)
        self.records = {id: Record(id, stat.S_IFDIR | 0o755, ((ROOT, name),)) for id, name in TOPS.items()}
        self.numbers, self.roots, self.memory, self.in_use = itertools.count(1 << 30), [], Memory(), []
        self.reads = collections.Counter()

    async def get_manifest(self, manifest):
        self.reads[manifest] += 1
        return await super().get_manifest(manifest)

    def path(self, id, link=0):
        parent, name = self.records[id].links[link]
        return name if parent == WORK else self.path(parent) + b"/" + name

    def make(self, kind, link, target=b""):
        self.records[id] = Record(id := next(self.numbers), kind | 0o755, (link,), target=target)
        return id

    def change(self, id, **fields):
        self.records[id] = msgspec.structs.replace(self.records[id], **fields)

    async def append(self, id):
        record, data = self.records[id], b"%d" % (now := next(self.numbers))
        pieces = [*record.pieces, Piece(record.size, len(data), await self.put(data))]
        self.change(id, size=record.size + len(data), pieces=pieces, mtime_ns=now * 10**9)

    async def pages_of(self, items):
        groups = itertools.groupby(sorted(items, key=lambda each: each.id), lambda each: each.id // 6)
        return [StoredPage(await self.put_manifest(encode_page(list(page))), b"", 0, 0) for _, page in groups]

    async def cut_and_deliver(self):
        directories, files, shares = [], [], []
        for record in self.records.values():
            if record.id % 4 == 0 and record.pieces and ":" not in (last := record.pieces[-1]).chunk:
                shares.append(Share(record.id, [last]))
                record = msgspec.structs.replace(
                    record, pieces=[*record.pieces[:-1], Piece(last.offset, last.length, "")]
                )
            (directories if stat.S_ISDIR(record.mode) else files).append(record)
        tree = PagedTree(TREE_VERSION, *[await self.pages_of(some) for some in (directories, files, shares)])
        tree = await self.put_manifest(msgspec.msgpack.encode(tree))
        snapshot = Snapshot(version=SNAPSHOT_VERSION, files=tree, output=[], in_use=self.in_use)
        self.roots = [Stored(root=await self.put_manifest(msgspec.msgpack.encode(snapshot)), sites=[]), *self.roots[:1]]
        return await self.round(self.roots, self.memory)

    def paths(self, id):
        return [self.path(id, link) for link in range(len(self.records[id].links))]

    def stored_paths(self):
        """Only for these does it matter that they must stay."""
        ids = [id for id, record in self.records.items() if any(":" not in piece.chunk for piece in record.pieces)]
        return {path for id in ids for path in self.paths(id)}

    async def due(self):
        """The digest of each closed file whose own name matches."""
        content, digests = StoredContent([self]), {}
        for id, record in self.records.items():
            if record.size and set(self.paths(id)).isdisjoint(self.in_use):
                for path in (path for path in self.paths(id) if path.endswith(b".nc")):
                    if path in self.stored_paths():
                        digests[path.decode()] = digest_of(await content.read(entry_of(record, path), 0, record.size))
        return digests

    def drop(self, copy):
        for id, record in self.records.items():
            if record.size and copy.path in self.paths(id):
                extents = extents_in_place(copy, [(0, record.size)])
                self.change(id, pieces=[Piece(*msgspec.structs.astuple(each)) for each in extents])

    async def do_something(self, draw):
        def some(kind):
            return [id for id, each in self.records.items() if stat.S_IFMT(each.mode) == kind and id not in TOPS]

        files, links, folders = some(stat.S_IFREG), some(stat.S_IFLNK), some(stat.S_IFDIR)
        name = b"%d" % draw.randrange(12) + draw.choice([b".nc", b".nc", b""])
        link, top = (draw.choice([WORK, *folders]), name), (WORK, b"d%d" % draw.randrange(6))
        taken = {each for record in self.records.values() for each in record.links}
        deed = draw.choice(DEEDS)
        if link in taken or (top in taken and deed in ("folder", "move", "alias")):
            return
        if deed == "file" or not files:
            await self.append(self.make(stat.S_IFREG, link))
        elif deed == "append":
            await self.append(draw.choice(files))
        elif deed in ("rename", "hard"):
            self.change(id := draw.choice(files), links=(link, *self.records[id].links[deed == "rename" :]))
        elif deed == "remove":
            del self.records[draw.choice(files + links)]
        elif deed == "link":
            self.make(stat.S_IFLNK, link, b"/work/" + self.path(draw.choice(files)))
        elif deed == "retarget" and (to_files := [id for id in links if self.path(id).endswith(b".nc")]):
            self.change(draw.choice(to_files), target=b"/work/" + self.path(draw.choice(files + to_files)))
        elif deed == "folder":
            self.make(stat.S_IFDIR, top)
        elif deed == "move" and folders:
            self.change(draw.choice(folders), links=(top,))
        elif deed == "alias" and folders:
            self.make(stat.S_IFLNK, top, self.path(draw.choice(folders)))


async def history(job, seed, *, remembers):
    draw, seen, before = random.Random(seed), [], dict(job.records)
    for _ in range(25):
        if draw.random() < 0.1:
            job.records = dict(before)
        before = dict(job.records)
        for _ in range(draw.randrange(6)):
            await job.do_something(draw)
        job.in_use = [job.path(id, -1) for id, each in job.records.items() if each.size and draw.random() < 0.1]
        job.memory = job.memory if remembers else Memory()
        result, offer = await job.cut_and_deliver()
        staying = {copy.path for _, copy in offer if not copy.site}
        offer = sorted((each for each in offer if each[1].path not in staying), key=lambda each: each[0])
        arrived = {name: digest_of(data) for name, data in files_of(job.there).items() if not name.endswith("ledger")}
        offered = [(path, copy.path, copy.pieces, copy.links) for path, copy in offer]
        seen.append((result.written_files, bool(result.problem), arrived, offered, staying & job.stored_paths()))
        if not result.problem:
            assert (await job.due()).items() <= arrived.items()
        for _, copy in offer:
            if draw.random() < 0.3:
                job.drop(copy)
    return seen


@pytest.mark.parametrize("seed", range(12))
async def test_what_a_server_remembers_changes_no_result(tmp_path, seed):
    expected = await history(PagedJob(tmp_path / "a"), seed, remembers=False)
    assert await history(PagedJob(tmp_path / "b"), seed, remembers=True) == expected


async def test_a_round_reads_only_the_pages_that_have_changed(tmp_path):
    job = PagedJob(tmp_path / "a")
    for number in range(300):
        await job.append(last := job.make(stat.S_IFREG, (WORK, b"%d.nc" % number)))
    for _, copy in (await job.cut_and_deliver())[1]:
        job.drop(copy)
    for _ in range(2):
        job.reads.clear()
        await job.append(last), await job.append(job.make(stat.S_IFREG, (WORK, b"%d.nc" % len(job.records))))
        assert (await job.cut_and_deliver())[0].written_files == 2
    assert len(job.reads) < 15
