import random

import pytest

from tests.fuzz.decoders import DECODERS

DEEP = [b"\x91" * 5000, b"[" * 5000, b"\x81\xa1x" + b"\x91" * 5000, b'{"x":' + b"[" * 5000]


def mutated(luck, data):
    data = bytearray(data)
    for _ in range(luck.choice([1, 1, 2, 8])):
        at = luck.randrange(len(data) + 1)
        patch = luck.choice([luck.randbytes(luck.choice([0, 1, 1, 9])), b"\xff" * 8, b"9" * 30, data[at // 2 : at]])
        data[at : at + luck.choice([0, 1, len(patch), len(patch)])] = patch
    return bytes(data[: luck.choice([None, None, None, luck.randrange(len(data) + 1)])])


@pytest.mark.parametrize("name", DECODERS)
def test_a_decoder_reads_what_is_valid_and_fails_only_as_it_says(name):
    decoder, luck = DECODERS[name](), random.Random(name)
    for example in decoder.examples:
        decoder.read(example)
    deep = [example[:kept] + nested for example in decoder.examples for kept in (0, 1) for nested in DEEP]
    damaged = [mutated(luck, luck.choice(decoder.examples)) for _ in range(600)]
    assert sum(not decoder.takes(data) for data in deep + damaged) > 100
