"""However a script spells a program's path or a call of `module`, the submission sees it."""

import subprocess
from pathlib import Path

import pytest

from tests.programs.test_resolve import brought, compile_c, member, script
from towline.client import Refusal

SPELLINGS = [
    "$HOME/build/model",
    '"${HOME}"/build/model',
    "~/build/model",
    "$EXE",
    "top=$HOME/build; $top/model",
    "${ROOT:-$HOME}/build/model",
    "export PATH=~/build:$PATH\nmodel",
    "PATH=../home/build:$PATH model",
    '"$(dirname "$0")/../home/build/model"',
    'here=$(cd "$(dirname "$0")/.." && pwd)\n$here/home/build/model',
    ". ~/settings\n$MODEL_DIR/model",
]


@pytest.fixture
def home(tmp_path, monkeypatch):
    (tmp_path / "home/build").mkdir(parents=True)
    (tmp_path / "in").mkdir()
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    return tmp_path / "home"


def test_each_way_to_spell_a_programs_path_brings_it_with_its_mpi(home, tmp_path, monkeypatch):
    compile_c(home, "build/model", "int main(void) {}", compiler="mpicc.openmpi")
    (home / "settings").write_text("MODEL_DIR=~/build\n")
    monkeypatch.setenv("EXE", str(home / "build/model"))
    monkeypatch.delenv("ROOT", raising=False)
    for spelling in SPELLINGS:
        script(tmp_path / "in/go", f"#!/bin/sh\n{spelling}\n".encode())
        found = member(tmp_path / "in", "./go")
        assert found.spec.mpi.startswith("openmpi") and home / "build/model" in brought(found), spelling


@pytest.mark.parametrize(
    "lines",
    [
        "source ~/conda/bin/activate sci",
        ". ~/conda/etc/profile.d/conda.sh\nconda activate sci",
        "conda activate ~/conda/envs/sci",
    ],
)
def test_a_conda_environment_that_a_script_activates_travels(home, tmp_path, lines):
    prefix = home / "conda/envs/sci"
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", prefix], check=True)
    (prefix / "conda-meta").mkdir()
    script(tmp_path / "in/go", f"#!/bin/bash\n{lines}\n".encode())
    assert prefix / "lib" in brought(member(tmp_path / "in", "./go", software="mine"))


@pytest.mark.parametrize(
    "lines",
    [
        "module -q load netcdf",
        "if module load netcdf; then :; fi",
        'M=netcdf; module load "$M"',
        "(module load netcdf)",
        "! module --force add netcdf",
        "{ module \\\n load netcdf; }",
        'eval "module load netcdf"',
        "for m in a b; do ml $m; done",
        "case $x in a) module load netcdf ;; esac",
        "source ./settings",
    ],
)
def test_module_load_is_refused_in_any_form(tmp_path, monkeypatch, lines):
    monkeypatch.delenv("BASH_FUNC_module%%", raising=False)
    (tmp_path / "settings").write_text("module load netcdf\n")
    script(tmp_path / "go", f"#!/bin/bash\n# source /etc/profile\n{lines}\n".encode())
    with pytest.raises(Refusal, match=r"calls `(module|ml).*Load the modules before you submit"):
        member(tmp_path, "./go")


def test_text_about_modules_is_no_call(home, tmp_path):
    (home / ".bashrc").write_text('[ -z "$PS1" ] && return\nmodule load netcdf\n')
    lines = 'echo "first (module load netcdf); ml x"; module list; ml=5; true # then module load x\n. ~/.bashrc'
    script(tmp_path / "in/go", f"#!/bin/bash\n{lines}\n".encode())
    assert member(tmp_path / "in", "./go").spec.programs[0].source == "input"


def test_a_shell_among_the_inputs_is_the_jobs_own(tmp_path):
    script(tmp_path / "bash", Path("/bin/sh").read_bytes())
    [program] = member(tmp_path, "./bash", "-c", "true", software="mine").spec.programs
    assert (program.source, program.executable) == ("input", "bash")


def test_a_script_with_a_very_long_line_of_data_is_accepted(tmp_path):
    script(tmp_path / "go", f"#!/bin/sh\n{'a=/1; ' * 100_000}\nsort\n".encode())
    assert any(path.name == "sort" for path in brought(member(tmp_path, "./go", software="mine")))
