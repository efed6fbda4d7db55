"""Installs Towline as a user would, away from the checkout. These fetch its dependencies from the package index."""

import os
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PROGRAM = """
program total
  use mpi
  integer :: rank, sum, error
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Allreduce(rank, sum, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  if (rank == 0) print '(i0)', sum
  call MPI_Finalize(error)
end program
"""


def succeed(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture
def source(tmp_path):
    """A repository with the checkout's files as they are now."""
    copy = tmp_path / "source"
    shutil.copytree(ROOT, copy, symlinks=True, ignore=shutil.ignore_patterns(".*", "_native", "__pycache__", "journal"))
    git = ["git", "-C", copy, "-c", "user.name=test", "-c", "user.email=test@example.org"]
    for words in (["init"], ["add", "."], ["commit", "-m", "All"]):
        succeed(*git, *words)
    return copy


def install_and_run(tmp_path, source, requirement, tools):
    succeed(sys.executable, "-m", "venv", tmp_path / "venv")
    succeed(tmp_path / "venv/bin/pip", "install", requirement, env={**os.environ, "PATH": tools})
    shutil.rmtree(source)
    (work := tmp_path / "work").mkdir()
    (work / "total.f90").write_text(PROGRAM)
    succeed("mpifort.mpich", "-w", "-o", "program", "total.f90", cwd=work)
    bare = {"PATH": "/usr/bin:/bin", "HOME": str(tmp_path)}
    assert succeed(tmp_path / "venv/bin/towline", "run", "-n", "4", "--", "./program", cwd=work, env=bare) == "6\n"


def test_a_wheel_works_without_a_compiler(tmp_path, source):
    succeed(sys.executable, "-m", "build", "--outdir", tmp_path / "dist", source)  # by way of a source archive
    (wheel,) = (tmp_path / "dist").glob("*.whl")
    assert {"towline/demo/ocean/ocean.f90", "towline/web/assets/page.html"} <= set(zipfile.ZipFile(wheel).namelist())
    install_and_run(tmp_path, source, wheel, tools=str(tmp_path / "no-tools"))


def test_a_git_url_works(tmp_path, source):
    install_and_run(tmp_path, source, f"git+file://{source}", tools=os.environ["PATH"])


def test_a_build_without_headers_names_the_package(tmp_path, source):
    (tmp_path / "cc").write_text(f'#!/bin/sh\nexec {shutil.which("cc")} -nostdinc "$@"\n')
    (tmp_path / "cc").chmod(0o755)
    env = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    done = subprocess.run([sys.executable, "-m", "build", "--wheel", source], env=env, capture_output=True, text=True)
    assert done.returncode != 0
    assert "apt install libfabric-dev" in done.stdout + done.stderr
