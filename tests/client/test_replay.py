import random

from towline.client.replay import Replay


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


def test_the_true_lines_follow_from_the_first_that_differs():
    replay = Replay()
    assert replay.take(b"step 1 took 0.5 s\nstep 2 took 0.25 s\nstep 3 t") == b"step 1 took 0.5 s\nstep 2 took 0.25 s\n"
    replay.rewind()
    assert replay.take(b"step 1 took 0.5 s\nstep 2 took 11.125 s\nstep 3\n") == b"step 2 took 11.125 s\nstep 3\n"
    assert replay.take_withdrawn() == len(b"step 2 took 0.25 s\n")


def test_what_is_shown_less_what_is_withdrawn_is_the_last_run(monkeypatch):
    monkeypatch.setattr("towline.client.replay.MAX_LINE_BYTES", 7)
    for seed in range(1000):
        draw, replay, shown, text = random.Random(seed), Replay(), b"", b""
        for _ in range(4):
            text = text[: draw.randint(0, len(text))] + bytes(draw.choices(b"aaab\n", k=draw.randint(0, 60)))
            replay.rewind()
            for at in range(0, len(text), size := draw.randint(1, 20)):
                fresh = replay.take(text[at : at + size], last=draw.random() < 0.3)
                shown = shown[: len(shown) - replay.take_withdrawn()] + fresh
        fresh = replay.end()
        assert shown[: len(shown) - replay.take_withdrawn()] + fresh == text, seed


def test_a_line_without_end_is_shown_once_and_not_hoarded():
    replay, line = Replay(), bytes(range(11, 256)) * 20_000
    shown = replay.take(line[:3_000_000])
    assert shown
    replay.rewind()
    assert shown + replay.take(line[:1_500_000]) + replay.take(line[1_500_000:] + b"\n") == line + b"\n"
