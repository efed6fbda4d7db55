"""A cut keeps the files as they were, whatever is done to them while it is being stored."""

import asyncio
import os
import random

import pytest

from towline.store.tree import File, get_tree

DATA = random.Random(2).randbytes(6 << 20)


@pytest.mark.parametrize("node", [0, 1], ids=["by_the_writer", "by_another_node"])
@pytest.mark.parametrize(
    "damage",
    [
        "os.pwrite(os.open('d/f', os.O_WRONLY), bytes(3 << 20), 12345)",
        "open('d/f', 'ab').write(b'more')",
        "Path('d/f').write_text('short')",
        "os.truncate('d/f', 10), os.truncate('d/f', 7 << 20)",
        "os.unlink('d/f'), os.rmdir('d'), Path('d').write_text('a file')",
        "os.rename('d', 'e'), os.pwrite(os.open('e/f', os.O_WRONLY), b'x', 0)",
        "Path('g').write_text('new'), os.rename('g', 'd/f')",
        "os.chmod('d/f', 0), os.link('d/f', 'h'), os.chmod('h', 0o600), os.pwrite(os.open('h', os.O_WRONLY), b'x', 5)",
    ],
)
async def test_changes_after_a_cut_are_not_in_it(job, damage, node):
    nodes = await job.start(2)
    await nodes[0]("os.mkdir('d'), Path('d/f').write_bytes(data)", data=DATA)
    frozen = await job.freeze()
    await nodes[node](damage)
    await nodes[0].shell("find . -type f | xargs cat > /dev/null")  # the other node's bytes arrive on this disk
    (after,) = await job.start(1, await job.save(frozen))
    assert await after.shell("find . | sort; stat -c %a d/f") == ".\n./d\n./d/f\n644\n"
    assert await after("Path('d/f').read_bytes()") == DATA


async def test_a_cut_is_right_while_a_process_keeps_overwriting(job):
    (a,) = await job.start(1)
    await a("fd = os.open('f', os.O_CREAT | os.O_RDWR); os.write(fd, data * 4)", data=DATA)
    frozen = await job.freeze()
    scribble = "import random\nfor _ in range(3000): os.pwrite(fd, bytes(5000), random.randrange(24 << 20))"
    _, saved = await asyncio.gather(a(scribble), job.save(frozen))
    assert (await job.fetch(saved) / "f").read_bytes() == DATA * 4
    assert (await job.fetch() / "f").read_bytes() == await a("Path('f').read_bytes()")


async def test_a_cut_stores_only_what_was_written_since_the_last_one(job):
    (job.inputs / "input").write_bytes(DATA[::-1])
    a, b = await job.start(2)
    await a("Path('f').write_bytes(data)", data=DATA)
    await b("Path('f').read_bytes()")
    before = job.store.put_bytes
    await job.cut()
    assert job.store.put_bytes - before == len(DATA)
    await b("os.pwrite(os.open('f', os.O_WRONLY), b'patch', 100)")
    saved = await job.cut()
    assert job.store.put_bytes - before == len(DATA) + 5
    job.store.keep_only(saved[0])
    output = await job.fetch(saved)
    assert (output / "f").read_bytes() == DATA[:100] + b"patch" + DATA[105:]
    assert (output / "input").read_bytes() == DATA[::-1]


async def test_a_cut_that_is_given_up_loses_nothing(job):
    a, _ = await job.start(2)
    await a("Path('f').write_text('one')")
    for frozen in await job.freeze():
        frozen.discard()
    await a("open('f', 'a').write(' two')")
    assert (await job.fetch() / "f").read_text() == "one two"


async def test_scratch_and_open_unlinked_files_move_but_are_no_output(job):
    a, _ = await job.start(2)
    await a("import tempfile; nameless = tempfile.TemporaryFile(buffering=0); nameless.write(b'before')")
    await a.shell("echo kept > $TMPDIR/note")
    real = os.stat(f"/proc/{a.process.pid}/fd/{await a('nameless.fileno()')}")
    name = job.spaces[0].locate(real.st_dev, real.st_ino).relative_to(job.spaces[0].roots["job"])
    frozen = await job.freeze()
    await a("nameless.seek(0), nameless.write(b'after!'), nameless.close()")
    saved = await job.save(frozen)
    assert os.listdir(await job.fetch(saved)) == []
    _, b = await job.start(2, saved)
    assert await b.shell(f"cat $TMPDIR/note /dev/fd/800/{name}") == "kept\nbefore"


async def test_holes_and_odd_names_survive(job):
    a, _ = await job.start(2)
    await a("fd = os.open(b'\\xff \\n', os.O_CREAT | os.O_RDWR); os.pwrite(fd, b'x', 1 << 40)")
    await a("os.posix_fallocate(os.open('reserved', os.O_CREAT | os.O_RDWR), 0, 5000)")
    _, b = await job.start(2, await job.cut())
    assert job.store.put_bytes == 1
    assert await b("os.pread(os.open(b'\\xff \\n', os.O_RDONLY), 9, (1 << 40) - 1)") == b"\0x"
    assert await b("Path('reserved').read_bytes()") == bytes(5000)


async def test_a_cut_can_do_without_the_chunks_of_earlier_ones(job):
    a, b = await job.start(2)
    await a("Path('f').write_bytes(data)", data=DATA)
    await b("Path('g').write_text('small')")
    await job.cut()
    job.store.chunks.clear()
    for space in job.spaces:
        space.forget_stored()
    output = await job.fetch()
    assert ((output / "f").read_bytes(), (output / "g").read_text()) == (DATA, "small")


async def pinned_over_size(job, saved):
    files = [entry for entry in await get_tree(job.store, saved[0]) if isinstance(entry, File)]
    chunks = {extent.chunk for file in files for extent in file.extents}
    return sum(len(job.store.chunks[chunk]) for chunk in chunks) / sum(file.size_bytes for file in files)


@pytest.mark.parametrize("moves", [False, True])
async def test_an_output_keeps_little_more_than_its_own_bytes_in_the_store(job, moves):
    rng, saved, (a, b) = random.Random(1), None, await job.start(2)
    for step in range(12):
        if moves and step % 3 == 2:
            a, b = await job.start(2, saved)
        await b(
            "Path('restart').write_bytes(data), open('log', 'a').write(f'{step}\\n'), Path(scratch).write_bytes(data)",
            data=(data := rng.randbytes(200_000)),
            step=step,
            scratch=f"/dev/fd/800/scratch/{step}",
        )
        if step == 11:
            for space in job.spaces:
                space.prepare_output()
        saved = await job.cut()
        assert await a("Path('log').read_text().split()") == [str(each) for each in range(step + 1)]
    job.store.keep_only(saved[0])
    assert await pinned_over_size(job, saved) < 1.5
    output = await job.fetch(saved)
    assert ((output / "restart").read_bytes(), len((output / "log").read_text().split())) == (data, 12)


async def test_a_log_and_a_patched_file_do_not_fall_into_more_pieces_with_every_cut(job):
    (a,), expected = await job.start(1), bytearray(DATA[: 1 << 20])
    await a("Path('field').write_bytes(data)", data=bytes(expected))
    for step in range(120):
        expected[at := step * 7919] = step
        patch = "os.pwrite(os.open('field', os.O_WRONLY), bytes([step]), at)"
        await a(f"{patch}, Path('log').open('a').write('x'), Path(str(step)).write_text('y')", step=step, at=at)
        saved = await job.cut()
        job.store.keep_only(saved[0])
    files = {entry.path: entry for entry in await get_tree(job.store, saved[0]) if isinstance(entry, File)}
    assert max(len(file.extents) for file in files.values()) < 60
    assert len({extent.chunk for file in files.values() for extent in file.extents}) < 15
    output = await job.fetch(saved)
    assert ((output / "field").read_bytes(), (output / "log").read_text()) == (expected, "x" * 120)


async def test_what_is_overwritten_before_it_is_packed_again_stays_as_it_was_at_the_cut(job):
    (a,) = await job.start(1)
    await a("Path('kept').write_text('old'), Path('restart').write_bytes(data)", data=DATA[:100_000])
    await job.cut()
    await a("os.unlink('restart')")
    frozen = await job.freeze()
    await a("Path('kept').write_text('new')")
    assert (await job.fetch(await job.save(frozen)) / "kept").read_text() == "old"


async def test_an_output_pins_nothing_that_was_replaced_several_moves_ago(job):
    saved = None
    for _ in range(4):
        _a, b = await job.start(2, saved)
        await b.shell("head -c 300000 /dev/urandom > restart; date >> log")
        saved = await job.cut()
    await job.start(2, saved)
    for space in job.spaces:
        space.prepare_output()
    assert await pinned_over_size(job, await job.cut()) < 1.5
