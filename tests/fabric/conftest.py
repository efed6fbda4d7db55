import subprocess
from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def programs(tmp_path_factory):
    """The directory of the built test programs. Debian's compiler wrapper links them to Debian's MPICH."""
    built = tmp_path_factory.mktemp("programs")
    for source in (Path(__file__).parent / "programs").glob("*.c"):
        subprocess.run(["mpicc.mpich", "-O2", "-pthread", "-o", built / source.stem, source, "-lm"], check=True)
    return built


@pytest.fixture
def stop(tmp_path):
    """The environment that keeps a test program going until `Mesh.finish`."""
    return {"STOP": str(tmp_path / "stop")}
