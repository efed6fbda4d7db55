import subprocess
from pathlib import Path

import pytest

from tests.fabric.conftest import programs, stop

__all__ = ["programs", "stop"]


@pytest.fixture
def on_loopback(monkeypatch):
    monkeypatch.setenv("FI_TCP_IFACE", "lo")


@pytest.fixture
def fault(tmp_path, monkeypatch):
    """Makes faulty_libfabric.c the site's libfabric. Returns the file that tells it what to do."""
    (directory := tmp_path / "shared" / "libfabric").mkdir(parents=True)
    source = Path(__file__).with_name("faulty_libfabric.c")
    subprocess.run(["cc", "-w", "-shared", "-fPIC", source, "-o", directory / "libfabric.so.1"], check=True)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(directory))
    monkeypatch.setenv("FI_TEST_FAULT", str(directory / "fault"))
    return directory / "fault"
