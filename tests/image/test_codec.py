"""Pages come back from chunks bit for bit, on any processor, and damage never gives other memory unnoticed."""

import os

import numpy as np
import pytest

from towline.host.cpu import cpu_flags
from towline.pilot.image import codec
from towline.pilot.image.buffers import Buffer
from towline.pilot.image.records import CannotRestore

PAGES, WORDS = 48, 48 * 512
SETS = (codec.SSE2, codec.AVX2, codec.AVX512)


@pytest.fixture(autouse=True)
def best_instructions_afterwards():
    yield
    codec.use_at_most(codec.AVX512)


def awkward(random):
    """Neighbours that share any number of high bytes, as doubles or floats, among zeros of any density."""
    kind = random.choice([np.uint32, np.uint64])
    bits = 8 * np.dtype(kind).itemsize
    values = np.frombuffer(random.bytes(8 * WORDS), kind)
    values = values >> random.integers(random.integers(bits), bits, len(values)).astype(kind)
    values ^= np.frombuffer(random.bytes(8), kind)[0] * kind(random.integers(2))
    if random.random() < 0.4:  # along a straight line, which may wrap round
        values += np.arange(len(values), dtype=kind) * np.frombuffer(random.bytes(8), kind)[0]
    return (values * (random.random(len(values)) < random.choice([0.0005, 0.1, 0.6, 1]))).tobytes()


def new_table():
    table = np.zeros(PAGES, codec.PAGE)
    table["chunk"], table["source"], table["keeps_zeros"] = codec.NOT_STORED, np.arange(PAGES), True
    return table


def encode(key, memory, table, number=0):
    buffer, chunk = Buffer(), codec.OpenChunk(number, PAGES)
    os.pwrite(buffer.fd, memory, 0)
    assert chunk.add(key, buffer.fd, table) == PAGES
    return chunk.close()


def decode(key, chunk, slots=range(PAGES)):
    out = memoryview(bytearray(len(slots) * 4096))
    return codec.decode(key, chunk, np.array(slots, np.uint16), out), bytes(out)


@pytest.mark.parametrize("written_with", SETS)
def test_any_processor_reads_what_any_other_wrote(written_with):
    random, key = np.random.default_rng(written_with), codec.Key()
    for _ in range(150):
        memory, table = awkward(random), new_table()
        codec.use_at_most(written_with)
        chunk = encode(key, memory, table)
        some = np.flatnonzero(random.random(PAGES) < 0.7)
        for read_with in SETS:
            codec.use_at_most(read_with)
            prints, decoded = decode(codec.Key(key.seed), chunk, some)
            assert decoded == np.frombuffer(memory, "V4096")[some].tobytes()
            assert prints.tobytes() == table["print"][some].tobytes()


@pytest.mark.parametrize("read_with", SETS[:2])
def test_a_stored_straight_line_stays_readable(read_with):
    """The words 5, 10 and 14: the first two on a line through zeros, and the third one below it."""
    record = bytes([0x91, 0x99, 0x90, 0x99, 0x91, *[0x99] * 251, 10, 1])
    codec.use_at_most(read_with)
    _, decoded = decode(codec.Key(), record + np.array([4 << 13 | len(record), 1], "<u2").tobytes(), range(1))
    assert decoded == np.array([5, 10, 14, *[0] * 509]).tobytes()


@pytest.mark.parametrize("read_with", SETS[:2])
def test_stored_short_codes_stay_readable(read_with):
    """The same three words. Only the first, second, third, fifth and seventh codes differ from the one two before."""
    record = bytes([0b1010111, *[0] * 31, 0x91, 0x99, 0x90, 0x91, 0x99, 10, 1])
    codec.use_at_most(read_with)
    _, decoded = decode(codec.Key(), record + np.array([7 << 13 | len(record), 1], "<u2").tobytes(), range(1))
    assert decoded == np.array([5, 10, 14, *[0] * 509]).tobytes()


def test_the_stored_format_stays_as_it_is():
    """A page whose first two doubles are 1.0 and the next above it, a page of zeros, and their fingerprint."""
    codes = bytes([0x98, 0x99, 0x91, *[0x99] * 253])
    record = codes + np.float64(1).tobytes() + b"\1"
    chunk = record + np.array([2 << 13 | len(record), 0, 2], "<u2").tobytes()
    prints, decoded = decode(key := codec.Key(b"seed"), chunk, range(2))
    assert decoded == np.array([1, np.nextafter(1, 2), *[0] * 1022]).tobytes()
    stream = np.frombuffer(key._expanded, "<u4")
    keyed = [(np.frombuffer(decoded[:4096], "<u4") + stream[16 * n :][:1024]).astype("<u8") for n in range(4)]
    assert prints[0].tobytes() == np.array([(each[::2] * each[1::2]).sum() for each in keyed]).tobytes()


@pytest.mark.skipif("avx2" not in cpu_flags(), reason="without AVX2 pages are stored raw")
@pytest.mark.parametrize(("kind", "most"), [(np.float64, 0.6), (np.float32, 0.7)])
def test_a_smooth_field_shrinks(kind, most):
    memory = (15 + np.sin(np.arange(8 * WORDS // np.dtype(kind).itemsize) / 3000)).astype(kind).tobytes()
    assert len(encode(codec.Key(), memory, new_table())) < most * len(memory)


def test_only_the_pages_that_changed_are_encoded_however_little_they_did():
    random, key, table = np.random.default_rng(1), codec.Key(), new_table()
    words = random.normal(size=WORDS).view(np.uint64)
    encode(key, words.tobytes(), table)
    assert encode(key, words.tobytes(), table) is None
    for number in range(1, 400):
        at = random.integers(WORDS // 512) * 512 + random.integers(504)
        if number % 2:
            words[at] ^= np.uint64(1) << np.uint64(random.integers(64))
        else:
            words[[at, at + 8]] ^= np.uint64(1 << 63)  # the change of two signs that XXH3 can miss
        encode(key, words.tobytes(), table, number)
        assert np.flatnonzero(table["chunk"] == number).tolist() == [at // 512]


@pytest.mark.parametrize("read_with", SETS[:2])
def test_a_damaged_chunk_is_refused_or_shows_in_the_fingerprints(read_with):
    random, key = np.random.default_rng(2), codec.Key()
    for _ in range(400):
        memory, table = awkward(random), new_table()
        codec.use_at_most(codec.AVX512)
        chunk = bytearray(encode(key, memory, table))
        at = int(len(chunk) * random.random() ** 3)
        chunk[at if random.random() < 0.6 else -1 - at % 100] ^= 1 << random.integers(8)
        codec.use_at_most(read_with)
        try:
            prints, decoded = decode(key, chunk[: len(chunk) if random.random() < 0.9 else at % 9])
        except CannotRestore:
            continue
        assert (prints.tobytes() == table["print"].tobytes()) == (decoded == memory)
