"""Towline's MPICH may be installed in a prefix that holds other libraries too, as a conda environment does."""

import importlib.metadata
import os
from types import SimpleNamespace

import pytest

from towline.host import mpich
from towline.pilot.image.paths import StablePaths
from towline.pilot.run_directory import RunPath


@pytest.fixture
def prefix(tmp_path, monkeypatch):
    lib = tmp_path / "prefix/lib"
    (lib / "mpich").mkdir(parents=True)
    for name in ("libmpi.so.12", "libmpi.so", "libblas.so.3", "mpich/libfabric.so.1"):
        (lib / name).touch()
    record = [SimpleNamespace(name=name, locate=lambda name=name: lib / name) for name in ("libmpi.so", "libmpi.so.12")]
    monkeypatch.setattr(importlib.metadata, "files", lambda _: record)
    cached = [each for each in vars(mpich).values() if hasattr(each, "cache_clear")]
    for function in cached:
        function.cache_clear()
    yield lib
    for function in cached:
        function.cache_clear()


def test_only_the_wheels_own_libraries_come_before_a_jobs(prefix, tmp_path):
    assert mpich.supplied("libmpi.so.12") == prefix / "libmpi.so.12"
    assert mpich.supplied("libblas.so.3") is mpich.supplied("libmpi.so") is None
    (tmp_path / "run").mkdir()
    paths = StablePaths(RunPath(tmp_path / "run"), {})
    assert sorted(os.listdir(tmp_path / "run/lib1")) == ["libmpi.so.12", "mpich"]
    env = paths.of_environment({"LD_LIBRARY_PATH": f"{prefix}:/opt:{prefix}", "BLAS_DIR": str(prefix)}, {})
    assert (env["LD_LIBRARY_PATH"], env["BLAS_DIR"]) == (f"/proc/self/fd/1023/lib1:/opt:{prefix}", str(prefix))
