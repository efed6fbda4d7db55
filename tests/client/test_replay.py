import random

from towline.client.output import Replay


def feed(replay, data, draw):
    shown, at = b"", 0
    while at < len(data):
        size = draw.randint(1, 40)
        shown += replay.take(data[at : at + size])
        at += size
    return shown


def test_restarts_neither_repeat_nor_drop_a_line():
    for seed in range(300):
        draw, replay, shown = random.Random(seed), Replay(), b""
        text = b"".join(b"step %d\n" % step * draw.randint(0, 1) + b"\n" * draw.randint(0, 1) for step in range(40))
        text += b"no newline" * draw.randint(0, 1)
        for _ in range(4):
            shown += feed(replay, text[: draw.randint(0, len(text))], draw)
            replay.rewind()
        assert shown + feed(replay, text, draw) + replay.take(b"", last=True) == text


def test_replayed_lines_may_differ_in_length():
    replay = Replay()
    assert replay.take(b"step 1 took 0.5 s\nstep 2 took 0.25 s\nstep 3 t") == b"step 1 took 0.5 s\nstep 2 took 0.25 s\n"
    replay.rewind()
    assert replay.take(b"step 1 took 0.5 s\nstep 2 took 11.125 s\nstep 3 took 1 s\n") == b"step 3 took 1 s\n"


def test_a_line_without_end_is_shown_once_and_not_hoarded():
    replay, line = Replay(), bytes(range(11, 256)) * 20_000
    shown = replay.take(line[:3_000_000])
    assert shown
    replay.rewind()
    assert shown + replay.take(line[:1_500_000]) + replay.take(line[1_500_000:] + b"\n") == line + b"\n"
