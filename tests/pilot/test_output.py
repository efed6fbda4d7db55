import os
import random

import pytest

from tests.support.memory_store import MemoryStore
from towline.pilot.node import output as output_module
from towline.pilot.node.cut import CountingWriter
from towline.pilot.node.output import Output
from towline.protocol.base import Incarnation
from towline.protocol.snapshot import Follow


async def read_live(output, rank):
    data = b""
    while printed := await output.follow(
        Follow(incarnation=Incarnation("1", 1), seen={rank: (len(data), 0)}, wait_s=0)
    ):
        [piece] = printed
        assert piece.offset == len(data)
        data += piece.data
    return data


@pytest.mark.parametrize("seed", range(5))
async def test_what_follows_a_cut_is_forgotten(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(output_module, "CHUNK_BYTES", 700)
    monkeypatch.setattr(output_module, "MOST_REST_BYTES", 150 * seed)
    draw, store, saved, kept = random.Random(seed), MemoryStore(), [], b""
    for epoch in range(8):
        output = Output(tmp_path / str(epoch), store, pytest.fail)
        await output.start([4], saved)
        assert await read_live(output, 4) == kept
        stdout, stderr = output.open_pipes(4)
        written, resumed = kept, list(store.chunks)
        for _ in range(draw.randrange(4)):
            written += (data := draw.randbytes(draw.choice([0, 1, 700, 5000])))
            os.write(stdout, data)
            frozen, kept = output.freeze(), written
            written += (late := draw.randbytes(10))
            os.write(stdout, late)
            output.freeze()
            if draw.random() < 0.3:
                store.keep_only(await store.put_manifest(b"", resumed))
                output.forget_stored()
            saved = [await frozen.store(store)]
            store.keep_only(saved[0])
        assert await read_live(output, 4) == written
        os.close(stdout)
        os.close(stderr)
        output.close()


async def test_short_streams_need_no_chunk_and_keep_their_last_lines_through_restores(tmp_path):
    store, saved = MemoryStore(), []
    for epoch in range(3):
        output = Output(tmp_path / str(epoch), store, pytest.fail)
        await output.start([0], saved)
        stdout, stderr = output.open_pipes(0)
        os.write(stderr, b"%d\n" % epoch)
        assert output.stderr_tail(0) == "\n".join(map(str, range(epoch + 1)))
        saved = [await output.freeze().store(store)]
        os.close(stdout)
        os.close(stderr)
        output.close()
    assert not store.chunks


async def test_text_is_found_across_chunks_and_stderr_is_cut_short(tmp_path, monkeypatch):
    monkeypatch.setattr(output_module, "CHUNK_BYTES", 4)
    output = Output(tmp_path / "output", MemoryStore(), pytest.fail)
    await output.start([0], [])
    stdout, stderr = output.open_pipes(0)
    os.write(stdout, "run ended normally ✓\n".encode())
    os.write(stderr, b"".join(b"line %d\n" % number for number in range(5000)) + b"\xff\n")
    assert await output.contains("normally ✓")
    assert await output.contains("line 499") and not await output.contains("normal")
    assert output.stderr_tail(0).splitlines()[-2:] == ["line 4999", "�"]
    assert len(output.stderr_tail(0).splitlines()) == output_module.TAIL_LINES
    os.close(stdout)
    os.close(stderr)
    output.close()


async def test_a_cut_puts_only_what_was_printed_since_the_last(tmp_path, monkeypatch):
    monkeypatch.setattr(output_module, "MOST_REST_BYTES", 0)
    monkeypatch.setattr(output_module, "CHUNK_BYTES", 100)
    store = MemoryStore()
    output = Output(tmp_path / "output", store, pytest.fail)
    await output.start([0], [])
    stdout, stderr = output.open_pipes(0)

    async def put_bytes():
        await output.freeze().store(writer := CountingWriter(store, {}))
        return writer.written_bytes

    os.write(stdout, os.urandom(1030))
    assert await put_bytes() == 1030
    os.write(stdout, os.urandom(200))
    assert await put_bytes() == 230
    output.forget_stored()
    assert await put_bytes() == 1230
    os.close(stdout)
    os.close(stderr)
    output.close()


async def test_the_tail_of_stderr_reaches_back_across_restores(tmp_path):
    store, saved = MemoryStore(), []
    for epoch, text in enumerate([b"CFL violated\n", b"", b"tidying up\n"]):
        output = Output(tmp_path / str(epoch), store, pytest.fail)
        await output.start([0], saved)
        stdout, stderr = output.open_pipes(0)
        os.write(stderr, text)
        tail, saved = output.stderr_tail(0), [await output.freeze().store(store)]
        os.close(stdout)
        os.close(stderr)
        output.close()
    assert tail == "CFL violated\ntidying up"
