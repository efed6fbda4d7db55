"""The record of vain looks is bounded, and still covers every path."""

import random

from towline.store import looks


def test_every_look_is_covered_by_a_key_that_is_as_late(monkeypatch):
    monkeypatch.setattr(looks, "MOST_PATHS", 20)
    monkeypatch.setattr(looks, "MOST_SHAPES", 10)
    draw, parts, made = random.Random(1), [{}, {}, {}], {}
    for time_ns in range(1, 2000):
        name = draw.choice([b"obs.%d" % draw.randrange(500), bytes(draw.choices(b"abcdef", k=5))])
        made[path := b"/run/m%d/%b" % (draw.randrange(3), name)] = time_ns
        looks.add_look(draw.choice(parts), path, time_ns)
    joined = looks.joined_looks(parts)
    assert len(joined) <= 31
    for path, time_ns in made.items():
        assert max(joined.get(key, 0) for key in (path, *looks.shapes_of(path))) >= time_ns
