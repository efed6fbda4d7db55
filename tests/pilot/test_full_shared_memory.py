"""What a proxy reads at a cut takes no new page of /dev/shm, since it would die of SIGBUS if none were left."""

import mmap
import tempfile
from pathlib import Path

import pytest

from towline.host.layouts.fabric import COUNTER_BYTES, PARCEL_RING_BYTES, SAVED_AS_PARCEL
from towline.pilot.fabric.parcel_rings import ParcelRings
from towline.pilot.fabric.router.node_file import Limits, NodeFile, Ring, pack_record
from towline.pilot.files.replica.file_table import FileTable
from towline.pilot.run_directory import RunPath


@pytest.fixture
def run_dir():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


def blocks(run_dir):
    return sum(path.stat().st_blocks for path in run_dir.iterdir())


@pytest.mark.parametrize("sizes", [[], [5], [mmap.PAGESIZE - 16], [mmap.PAGESIZE - 16, 9000, 1]])
def test_the_messages_in_rings(run_dir, sizes):
    file = NodeFile.create(RunPath(run_dir), 1, 2, [0, 1], 1 << 14, Limits(*[1] * 8), own_cores=False, spin_s=0)
    rings = file.mailboxes[1].from_node
    for size in sizes:
        rings[1].write(0, memoryview(bytes(size)))
    before = blocks(run_dir)
    assert [len(data) for ring in rings for _, data in ring.records(consume=False)] == sizes
    assert [len(data) for _, data in file.mailboxes[1].unread_from_node()] == sizes
    assert blocks(run_dir) == before


def test_the_messages_of_collectives(run_dir):
    assert ParcelRings(RunPath(run_dir), [0, 1], 7).unread() == {0: b"", 1: b""}
    assert not blocks(run_dir)


@pytest.mark.parametrize("pairs", [[0], [1, 2, 6], [8], list(range(9))])
def test_the_messages_of_collectives_between_holes(run_dir, pairs):
    salt, ranks = (1 << 63) + 7, [4, 5, 6]
    rings, expected = ParcelRings(RunPath(run_dir), ranks, salt), dict.fromkeys(ranks, b"")
    for pair in pairs:
        data = rings._memory[pair * PARCEL_RING_BYTES :][:PARCEL_RING_BYTES]
        counter = rings._memory[9 * PARCEL_RING_BYTES + pair * COUNTER_BYTES :].cast("Q")
        (ring := Ring(data, counter, salt)).write(pair, memoryview(b"read"))
        list(ring.records(consume=True))
        if pair != 2:
            ring.write(pair, memoryview(b"unread"))
            expected[ranks[pair // 3]] += pack_record(pair, b"unread", SAVED_AS_PARCEL)
    before = blocks(run_dir)
    assert rings.unread() == expected and blocks(run_dir) == before


def test_the_marks_of_files(run_dir):
    table = FileTable(run_dir / "table", Path("/work"), 1, alone=True)
    before = blocks(run_dir)
    assert not [*table.take_read(), *table.take_used(), *table.sought(), *table.intents_of_the_dead()]
    assert blocks(run_dir) == before
