"""A node's jobs use more memory than its pilot was granted, which the kernel would allow."""

from types import SimpleNamespace

import pytest

from tests.pilot.test_descriptors_at_random import until_there
from tests.support.patience import patiently
from towline.pilot.proxy.daemon import _is_memory_binding
from towline.protocol.orders import Broken, Exited

GRANTED = ["env", "TOWLINE_MEMORY_MB=200", "TOWLINE_OVER_MEMORY_KILL=1"]
HOLDS = """
import os, sys, time
memory, outside = bytearray(b"x") * (int(sys.argv[1]) << 20), os.environ["TOWLINE_WRITABLE"]
for _ in range(int(sys.argv[2])):
    if not os.fork(): break
open(f"{outside}/full-{sys.argv[1]}", "w").close()
while not os.path.exists(f"{outside}/go"): time.sleep(0.01)
"""


async def test_the_job_that_is_furthest_above_its_share_fails_and_no_other(rig):
    async def launch(job, size_mb, forks):
        env = {"TOWLINE_WRITABLE": str(outside)}
        spec = await rig.spec(1, "/usr/bin/python3", "-SBc", HOLDS, str(size_mb), str(forks), env=env)
        return rig.launch(spec, nodes, job=job)

    (outside := rig.path / "outside").mkdir()
    nodes = await rig.add_nodes("a", wrapper=GRANTED)
    forking = await launch("1", 70, forks=4)  # it is above its share too, and its pages show five times
    await patiently(until_there(forking, outside, "full-70", 1), 90)
    failure = (await (await launch("2", 150, forks=0)).report(Exited)).failure
    assert "ran out of memory" in failure and "of a node that has 200 MiB" in failure
    (outside / "go").touch()
    assert (await forking.report(Exited)).failure is None and not forking.reports(Broken)


@pytest.mark.parametrize(
    ("stated", "kills", "is_binding"), [(None, "0", False), (None, "1", True), (1 << 30, "", True)]
)
def test_a_default_that_the_queue_does_not_enforce_is_no_limit(monkeypatch, stated, kills, is_binding):
    monkeypatch.setenv("TOWLINE_MEMORY_MB", "200")
    monkeypatch.setenv("TOWLINE_OVER_MEMORY_KILL", kills)
    assert _is_memory_binding(SimpleNamespace(memory_per_node_bytes=stated)) == is_binding
