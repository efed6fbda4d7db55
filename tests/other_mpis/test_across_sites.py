"""Programs built with Open MPI and Intel MPI span sites, are restarted three times, and give their usual results."""

import shutil

import pytest

from tests.end_to_end.test_outside_programs import assert_spanned_and_resumed
from tests.other_mpis.installations import HDF5, MPIS, OCEAN, PROGRAMS
from tests.support import scenario

pytestmark = pytest.mark.parametrize("lab", [{"node_limit": 1}], indirect=True)


def disturbed(lab, submit, directory, command):
    job = submit(3, command)
    job.suffer(lab.kill, lab.preempt, lab.expire)
    status, stdout, files = job.finish(directory)
    assert_spanned_and_resumed(status)
    return stdout, files


@pytest.mark.parametrize(
    ("name", "source", "flags", "arguments"),
    [
        ("openmpi4", "parallel_hdf5.c", HDF5, []),
        ("openmpi5", "features.c", [], ["300", "wit"]),
        ("intel", scenario.PROGRAMS / "drift.F90", [], ["1500"]),
    ],
)
def test_a_program(lab, submit, tmp_path, name, source, flags, arguments):
    MPIS[name].build(source, tmp_path / "in", *flags)
    stdout, files = disturbed(lab, submit, tmp_path / "out", ["./model", *arguments])
    expected_stdout, expected_files = MPIS[name].run(tmp_path / "in", 3, "./model", *arguments)
    assert (sorted(stdout.splitlines()), files) == (sorted(expected_stdout.splitlines()), expected_files)


@pytest.mark.parametrize("name", MPIS)
def test_the_ocean_example(lab, submit, tmp_path, name):
    mpi = MPIS[name]
    mpi.build(OCEAN, tmp_path / "in")
    found = disturbed(lab, submit, tmp_path / "out", ["./model", "steps=1500", "pace_ms=40"])
    assert found == mpi.run(tmp_path / "in", 3, "./model", "steps=1500")


def test_lammps(lab, submit, tmp_path, monkeypatch):
    (tmp_path / "in").mkdir()
    shutil.copy(PROGRAMS / "melt.lmp", tmp_path / "in")
    command = ["lmp", "-in", "melt.lmp", "-log", "none", "-screen", "none"]
    _, files = disturbed(lab, submit, tmp_path / "out", command)
    monkeypatch.setenv("HURRY", str(PROGRAMS / "melt.lmp"))
    assert "atoms.txt" in files and files == MPIS["openmpi4"].run(tmp_path / "in", 3, *command)[1]


@pytest.mark.parametrize("sanitizer", ["address", "thread"])
def test_a_sanitized_program(lab, submit, tmp_path, sanitizer):
    command = [*scenario.build_drift(tmp_path / "in", "c"), "1500"]
    expected = scenario.stock_run(tmp_path / "in", 3, command)[0]
    scenario.compile_into(tmp_path / "in", *scenario.COMPILERS["c"], f"-fsanitize={sanitizer}")
    assert disturbed(lab, submit, tmp_path / "out", command)[0] == expected
