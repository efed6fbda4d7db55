"""A program's external32 data has the bytes that its own MPI gives it, or the job fails with the remedy."""

import subprocess

import pytest

from tests.other_mpis.installations import MPIS, PROGRAMS

AGREED = 19  # the program's first types


def under_own_launcher(towline, name, *arguments):
    if name == "intel":
        MPIS[name].build("external32.c", towline.cwd)
        return MPIS[name].run(towline.cwd, 1, "./model", *map(str, arguments))[0]
    subprocess.run(["mpicc.mpich", PROGRAMS / "external32.c", "-o", towline.cwd / "model"], check=True)
    command = ["mpiexec.mpich", "-n", "1", "./model", *map(str, arguments)]
    return subprocess.run(command, cwd=towline.cwd, check=True, input="", stdout=subprocess.PIPE, text=True).stdout


@pytest.mark.parametrize("how", ["pack", "view"])
@pytest.mark.parametrize("name", ["mpich", "intel"])
def test_ordinary_types_have_the_same_bytes(towline, name, how):
    expected = under_own_launcher(towline, name, how, 0, AGREED)
    assert len(expected.splitlines()) == AGREED
    assert towline("run", "-n", 1, "--", "./model", how, 0, AGREED).stdout == expected


@pytest.mark.parametrize(
    ("name", "how", "index"),
    [("mpich", "pack", 31), ("mpich", "view", 33), ("intel", "view", 32), ("intel", "pack", 34)],
)
def test_a_disputed_type_fails_the_job_unless_it_asks_for_the_standard(towline, name, how, index):
    at_home = under_own_launcher(towline, name, how, index)
    refused = towline("run", "-n", 1, "--", "./model", how, index, status=1)
    assert refused.stdout == ""
    assert "--env TOWLINE_EXTERNAL32=standard" in refused.stderr
    standard = towline("run", "-n", 1, "--env", "TOWLINE_EXTERNAL32=standard", "--", "./model", how, index).stdout
    assert standard.split()[0] == at_home.split()[0] and standard != at_home
