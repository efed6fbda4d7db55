import json
import random
import statistics
from pathlib import Path

import pytest

from tests.support.traces import site, trace
from towline.sim.trace import TraceError, load_trace, parse_trace

DEMO = Path(__file__).parents[2] / "examples/ocean/demo.json"


def changed(change):
    whole = json.loads(DEMO.read_text())
    change(whole)
    return json.dumps(whole).encode()


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda t: t["sites"][1].update(node_limit=0), "$.sites[1].node_limit"),
        (lambda t: t["sites"][0].update(wall_limit=5), "unknown field `wall_limit`"),
        (lambda t: t["sites"][0].update(name="../x"), "$.sites[0].name"),
        (lambda t: t["members"][2].pop("run_s"), "missing required field `run_s` - at `$.members[2]`"),
        (lambda t: t["members"].append(t["members"][0]), "member m1 appears 2 times"),
        (lambda t: t.update(version=2, novelty=1), "has version 2; this Towline reads 1"),
        (lambda t: t["links"].pop(), "no entry between marlin and pool"),
        (lambda t: t["faults"].append({"kind": "link_cut", "at_s": 1, "duration_s": 1}), "needs `from`"),
        (lambda t: t["faults"].append({"kind": "queue_down", "at_s": 1, "duration_s": 1, "site": "x"}), "no site 'x'"),
        (lambda t: t.update(initial_pilots=[{"site": "pool", "nodes": 3, "end_s": 5}]), "node_limit"),
    ],
)
def test_a_mistake_is_named(change, words):
    with pytest.raises(TraceError) as caught:
        parse_trace(changed(change), "my.json")
    assert str(caught.value).startswith("my.json: ") and words in str(caught.value)


def test_a_trace_without_a_version_is_version_1():
    assert parse_trace(changed(lambda t: t.update(version=1))) == load_trace(DEMO)


def test_files_as_editors_save_them(tmp_path):
    text = DEMO.read_text()
    assert parse_trace(text.replace("\n", "\r\n").encode("utf-8-sig")) == load_trace(DEMO)
    with pytest.raises(TraceError, match="save it as UTF-8"):
        parse_trace(text.encode("utf-16"))
    with pytest.raises(TraceError, match="No such file"):
        load_trace(tmp_path / "missing.json")


def test_damage_gives_a_trace_or_a_trace_error():
    luck, refused = random.Random(1), 0
    for _ in range(2000):
        data = bytearray(DEMO.read_bytes())
        at = luck.randrange(len(data))
        data[at : at + luck.randrange(4)] = luck.choice([b"", b"-", b"1e999", b"null", b"[" * 5000, luck.randbytes(2)])
        try:
            parse_trace(bytes(data))
        except TraceError:
            refused += 1
    assert refused > 1000


def test_a_request_meets_the_same_luck_whatever_its_size():
    (batch,) = trace([site("a", 64, wall_s=100, wait_s=(100, 300), preemption={"per_pilot_hour": 2})], []).sites
    small, large = batch.luck(1, 5, nodes=8), batch.luck(1, 5, nodes=32)
    assert large.wait_s == pytest.approx(1.5 * small.wait_s) and large.preempted_after_s == small.preempted_after_s
    assert small != batch.luck(2, 5, nodes=8)
    draws = [batch.luck(1, request, nodes=1) for request in range(4000)]
    assert statistics.mean(draw.wait_s for draw in draws) == pytest.approx(200, rel=0.03)
    assert statistics.mean(draw.preempted_after_s for draw in draws) == pytest.approx(1800, rel=0.05)
