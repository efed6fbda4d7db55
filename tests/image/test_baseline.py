"""A job keeps to the processor features that all its sites have."""

import sys
from pathlib import Path

import pytest

from tests.image.node import build
from towline.host import cpu
from towline.pilot.image.baseline import CPUID_WORDS
from towline.pilot.image.records import CannotRestore

NEHALEM = ["cx16", "pni", "popcnt", "sse4_1", "sse4_2", "ssse3", "xsave"]
needs_avx2 = pytest.mark.skipif("avx2" not in cpu.cpu_flags(), reason="there is nothing to hide")
can_fault = "cpuid_fault" in Path("/proc/cpuinfo").read_text()


@needs_avx2
@pytest.mark.parametrize(("ending", "status"), [("exit", 0), ("crash", -11), ("handled crash", 5)])
async def test_features_beyond_the_baseline_are_hidden(job, ending, status):
    job.cpu_flags = NEHALEM
    await job.start("sh", "-c", f"ulimit -c 0; exec ./{build('features.c', job.inputs).name} {ending}")
    await job.until_printed("sse4")
    await job.move()
    job.go_on()
    shown = int(not can_fault)
    assert await job.output(status=status) == f"cpuid={shown} libgcc={shown} glibc=0 sse4=1\n" * 2


@pytest.mark.parametrize("baseline", [NEHALEM, cpu.cpu_flags()], ids=["old", "own"])
async def test_numpy_keeps_to_the_baseline_without_a_word(job, baseline):
    job.cpu_flags = baseline
    code = "import hashlib, ssl, numpy as n; print(n._core._multiarray_umath.__cpu_features__['AVX2'], n.eye(9).sum())"
    await job.start(sys.executable, "-c", code)
    assert await job.output() == f"{'avx2' in baseline} 9.0\n"


@needs_avx2
async def test_a_processor_that_lacks_a_feature_is_refused(job, monkeypatch):
    await job.start("sleep", "100")
    unpinned = await job.cut()
    job.cpu_flags = NEHALEM
    await job.start("sleep", "100")
    pinned = await job.cut()
    monkeypatch.setattr(cpu, "cpu_flags", lambda: NEHALEM)
    await job.restore(pinned)
    with pytest.raises(CannotRestore, match=r"lacks .*avx2"):
        await job.restore(unpinned)


def test_every_feature_that_a_site_reports_can_be_hidden():
    maskable = {flag for word in CPUID_WORDS for flag in word}
    features = {flag for flag in cpu.cpu_flags() if not flag.startswith(cpu.VENDOR_PREFIX)}
    assert features - maskable <= {"xsave", "xsavec"}
