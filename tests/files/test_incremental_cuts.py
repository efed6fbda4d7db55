"""A cut stores what has changed, and still holds all. Pages and other sizes are made tiny, so that few files fill them.

Set TOWLINE_FILE_SEEDS for a longer search.
"""

import random
import stat
import subprocess

import msgspec
import pytest

from tests.files.nodes import Puppet
from tests.files.test_random_operations import SEEDS, describe, outcome
from towline.pilot.contracts import CannotCut
from towline.pilot.files import workspace
from towline.pilot.files.cuts import frozen, pages, parts
from towline.pilot.files.replica import idle_files
from towline.pilot.files.replica.id_map import IdMap
from towline.pilot.files.replica.inode_records import InodeRecords
from towline.pilot.files.replica.model import AtNode, Fresh, InChunk, Inode
from towline.pilot.files.replica.spans import Spans
from towline.pilot.node.cut import CountingWriter
from towline.store.paged.names import WORK
from towline.store.paged.tree import Pages, decode_paged_tree

DIRECTORIES = ["d", "e", "d/d", "d/e", "e/d", "/dev/fd/800/scratch"]


@pytest.fixture(autouse=True)
def tiny_sizes(monkeypatch):
    monkeypatch.setattr(pages, "PAGE_WEIGHT", 8)
    monkeypatch.setattr(idle_files, "MOST_AWAKE", 3)
    monkeypatch.setattr(parts, "MOST_FLAT_WEIGHT", 0)
    monkeypatch.setattr(frozen, "_MOST_WAITING_RECORDS", 50)
    monkeypatch.setattr(workspace, "_FEW_FILES", 0)


def operation(rng):
    folder, other_folder = rng.choices(DIRECTORIES[:-1], k=2)
    name, other = (f"{rng.choice(['.', '.', *DIRECTORIES[:-1]])}/{rng.randrange(12)}" for _ in range(2))
    data = rng.randbytes(rng.choice([0, 5, 300]))
    choices = {
        f"Path({name!r}).write_bytes({data!r})": 10,
        f"open({name!r}, 'ab').write({data!r})": 6,
        f"os.pwrite((f := open({name!r}, 'r+b')).fileno(), {data!r}, {rng.randrange(30_000)}), f.close()": 4,
        f"os.truncate({name!r}, {rng.randrange(400)})": 2,
        f"Path({name!r}).read_bytes()": 6,
        f"os.chmod({name!r}, {rng.choice([0o600, 0o755])})": 2,
        f"os.utime({name!r}, (5, {rng.randrange(99)}))": 1,
        f"os.unlink({name!r})": 4,
        f"os.rename({name!r}, {other!r})": 6,
        f"os.link({name!r}, {other!r}, follow_symlinks=False)": 5,
        f"os.symlink('nowhere/else', {name!r})": 1,
        f"os.mkdir({folder!r})": 3,
        f"os.rename({folder!r}, {other_folder!r})": 3,
        f"__import__('shutil').rmtree({folder!r})": 0.4,
    }
    return rng.choices(list(choices), list(choices.values()))[0]


def whole_listing(job):
    """By path, what a cut that looked at every file would store now, but for where the bytes are."""
    model, listing, todo = job.spaces[0]._replica.model, {}, [(b"work", WORK)]
    for path, file_id in todo:
        inode = model.inodes[file_id]
        todo += [(path + b"/" + name, child) for name, child in inode.children.items()]
        listing[path] = facts_of(inode), inode.atime_ns, reads_of(job, file_id)
    return listing


def reads_of(job, file_id):
    return [read_ns for space in job.spaces if (read_ns := space._replica.read_ns(file_id))]


async def check_listing(job, saved, whole):
    stored = await Pages.read(job.store, decode_paged_tree(await job.store.get_manifest(saved[0])))
    records = {entry.path: record for record, entry in stored.listing() if entry.path.startswith(b"work")}
    assert records.keys() == whole.keys()
    for path, (facts, atime_ns, reads_ns) in whole.items():
        record = records[path]
        assert facts_of(record) == facts
        if reads_of(job, record.id) == reads_ns:  # a freeze does not keep the time of a read from being replaced
            assert (record.read_ns or record.atime_ns) in (reads_ns or [atime_ns])


def facts_of(file):
    times_ns = file.mtime_ns, file.btime_ns, file.changed_ns
    return file.id, file.mode, file.size, sorted(file.links), file.target, file.is_rewritten, *times_ns


@pytest.mark.parametrize("seed", range(SEEDS or 8))
async def test_an_incremental_cut_equals_a_whole_one(job, tmp_path, seed):
    rng, copies = random.Random(seed), (tmp_path / f"plain{number}" for number in range(10**6))
    for number in range(8):
        (job.inputs / str(number)).write_bytes(rng.randbytes(100))

    def copy_of(directory):
        subprocess.run(["cp", "-a", directory, copy := next(copies)], check=True)
        return copy

    async def change():
        for _ in range(rng.choice([0, 2, 10, 40])):
            code = operation(rng)
            assert outcome(await rng.choice(nodes).attempt(code)) == outcome(await reference.attempt(code)), code
        await rng.choice(nodes)("Path(path).write_text('x')", path=f"{DIRECTORIES[-1]}/{rng.randrange(5)}")

    async def freeze():
        cut = await job.freeze(), whole_listing(job), copy_of(plain)
        await change()
        return cut

    async def store(cut):
        saved = await job.save(cut[0])
        await check_listing(job, saved, cut[1])
        assert describe(await job.fetch(saved)) == describe(cut[2])
        return saved, cut[2]

    checkpoints = [(None, job.inputs)]
    for _ in range(4):
        checkpoints = [rng.choice(checkpoints[-2:])]
        nodes, plain = await job.start(rng.randint(1, 3), checkpoints[0][0]), copy_of(checkpoints[0][1])
        job.puppets.append(reference := await Puppet.start(plain))
        for fate in rng.choices(["stored", "given up", "afresh", "overtaken"], [6, 1, 1, 1], k=6):
            await change()
            for space in job.spaces if fate == "afresh" else ():
                space.forget_stored()
                job.store.keep_only(space._context.launch.spec.inputs, *(checkpoints[0][0] or ()))
                del checkpoints[1:]
            cut = await freeze()
            if fate == "given up":
                for part in cut[0]:
                    part.discard()
                continue
            checkpoints.append(await store(await freeze() if fate == "overtaken" else cut))
            if fate == "overtaken":
                await store(cut)
            kept = [saved[0] for saved, _ in (checkpoints[0], *checkpoints[-2:]) if saved]
            job.store.keep_only(job.spaces[0]._context.launch.spec.inputs, *kept)
    for space in job.spaces:
        space.prepare_output()
    output = await job.cut()
    job.store.keep_only(output[0])
    assert describe(await job.fetch(output)) == describe(plain)


async def make_files(job):
    a, b = await job.start(2)
    await a.shell("mkdir a; for n in $(seq 100); do echo $n > a/$n; done")
    await b.shell("mkdir b; for n in $(seq 100); do echo $n > b/$n; done")
    return a, b, await job.cut()


async def new_pages(job):
    """How many a cut stores."""
    before = set(job.store.manifests)
    saved = await job.cut()
    return len(job.store.manifests.keys() - before - set(saved))


async def test_a_cut_looks_at_and_stores_only_what_has_changed(job, monkeypatch):
    a, _, saved = await make_files(job)
    assert len(job.store.manifests) > 50
    looked_at, record_of = [], frozen.FrozenFiles._record_of
    monkeypatch.setattr(frozen.FrozenFiles, "_record_of", lambda *call: looked_at.append(call) or record_of(*call))
    assert (await new_pages(job), looked_at) == (0, [])
    await a.shell("mv b c; echo more >> c/7")
    assert await new_pages(job) <= 6 and len(looked_at) == 2 * 3
    await job.start(2, saved)
    saved = await job.cut()  # this one joins the second node's shares with the first's records
    await job.start(2, saved)
    assert await new_pages(job) == 0


async def test_a_restore_brings_no_content_until_it_is_read(job):
    _, b = await job.start(2, (await make_files(job))[2])
    assert (await b.shell("ls -l a b | wc -l"), job.store.got_bytes) == ("205\n", 0)
    assert await b.shell("cat a/* b/* | awk '{ sum += $1 } END { print sum }'") == "10100\n"


async def test_one_read_does_not_bring_all_of_a_chunks_many_files(job):
    for number in range(600):
        (job.inputs / str(number)).write_text(f"{number:04}\n")
    (a,) = await job.start(1)
    assert (await a.shell("cat 7"), len(job.spaces[0]._replica.missing)) == ("0007\n", 599)
    assert sorted(map(int, (await a.shell("cat *")).split())) == list(range(600))
    assert job.store.got_bytes == 3 * 600 * 5


async def test_an_output_of_many_files_keeps_no_scratch_file(job):
    a, _, _ = await make_files(job)
    await a.shell("head -c 99999 /dev/urandom > $TMPDIR/large; mkdir $TMPDIR/d; ln a/1 $TMPDIR/d/link")
    await job.cut()
    for space in job.spaces:
        space.prepare_output()
    job.store.keep_only((output := await job.cut())[0])
    assert sum(map(len, job.store.chunks.values())) < 1000
    assert (await job.fetch(output) / "a/1").read_text() == "1\n"


@pytest.mark.parametrize("is_restored", [False, True])
async def test_a_purge_of_an_unchanged_file_stops_the_next_cut(job, is_restored):
    *_, saved = await make_files(job)
    await (job.start(2, saved) if is_restored else job.cut())
    (job.spaces[1].cwd / "a/50").unlink()
    with pytest.raises(CannotCut, match="a/50 was removed"):
        await job.cut()
    assert "a/50 was removed" in job.breaks.pop()


TRUNCATE_BY_NEW_CODE = """
import mmap
code = mmap.mmap(-1, 4096, prot=7)
code.write(bytes.fromhex('b84d000000 0f05 c3'))
ctypes.CFUNCTYPE(*[ctypes.c_long] * 3)(ctypes.addressof(ctypes.c_char.from_buffer(code)))(os.open('z', os.O_RDWR), 2)
"""


@pytest.mark.parametrize("change", ["code made at run time", "content from outside", "mode from outside"])
async def test_an_unseen_change_to_one_of_many_old_files_stops_the_very_next_cut(job, change):
    """The job could otherwise move, and go on with the old bytes after it has read the new ones."""
    for number in range(3000):
        (job.inputs / str(number)).touch()
    (job.inputs / "z").write_text("content")
    (a,) = await job.start(1)
    await a.shell("cat z")
    await job.cut()
    if change == "code made at run time":
        await a(TRUNCATE_BY_NEW_CODE)
    elif change == "content from outside":
        (job.spaces[0].cwd / "z").write_text("garbage")
    else:
        (job.spaces[0].cwd / "z").chmod(0o700)
    with pytest.raises(CannotCut, match="z was given another mode" if "mode" in change else "z was changed"):
        await job.cut()
    job.failures.pop()


async def test_the_chunks_of_an_unchanged_page_count_as_named(job):
    first = CountingWriter(job.store, {})
    page = await first.put_manifest(b"page", [chunk := await first.put(b"content")])
    await first.put_manifest(b"part", manifests=[page])
    for _ in range(2):
        first = later = CountingWriter(job.store, first.sizes, earlier_manifests=first.manifests)
        await later.put_manifest(b"next part", manifests=[page])
        assert (later.sizes, later.only_named, later.written_bytes) == ({chunk: 7}, {chunk, page}, 0)


def test_an_idle_file_keeps_every_field_and_a_held_one_stays_awake():
    sources = Spans.of(
        [(0, 2, AtNode(0)), (2, 4, Fresh(3)), (5, 6, InChunk("a", 1, True, 2, 9)), (6, 9, InChunk("b", 6))]
    )
    values = {"links": ((1, b"f"),), "target": b"t", "children": {b"c": 3}, "sources": sources, "mode": stat.S_IFREG}
    values["counted"] = Spans.of([(0, 1, 2)])
    for number, field in enumerate(msgspec.structs.fields(Inode), 20):
        values.setdefault(field.name, field.type is bool or number)
    files, file_id = idle_files.IdleFiles(InodeRecords(7, 1)), values["id"]
    files.inodes[file_id], files.slots[file_id], files.missing[file_id] = Inode(**values), 0, Spans.of([(6, 8, 4)])
    held = files.inodes[file_id]
    list(files.make_idle())
    assert files.inodes[file_id] is held
    del held
    list(files.make_idle())
    assert not files.inodes.awake and [list(table) for table in (files.inodes, files.missing)] == [[file_id]] * 2
    assert (files.slots[file_id], files.missing[file_id].within()) == (0, [(6, 8, 4)])
    assert files.inodes[file_id] == Inode(**values)


def test_the_table_of_ids_behaves_like_a_dict():
    rng, table, plain = random.Random(1), IdMap(), {}
    ids = [16381 * number << shift for number in range(20) for shift in (0, 8, 24)]  # one bucket, and alike in bytes
    for _ in range(3000):
        table.discard(file_id := rng.choice(ids))
        if plain.pop(file_id, None) is None:
            table.add(file_id, plain.setdefault(file_id, rng.choice(ids)))
        assert table.get(other := rng.choice(ids)) == plain.get(other)
