"""However a script spells a program's path or a call of `module`, the submission sees it."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.programs.test_resolve import brought, compile_c, member, script
from towline.client import Refusal
from towline.client.batch_jobs import SbatchJob
from towline.client.members import expand
from towline.programs.environment import Shell, lasting_settings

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
    if lines.startswith(("case", "source")):  # with no modules here, these fail only if they run: see below
        monkeypatch.setenv("MODULEPATH", "/opt/modules")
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


@pytest.mark.parametrize(
    "command", [["bash", "job.slurm"], ["tcsh", "-f", "job.slurm"], ["sh", "-c", "ksh <job.slurm"]]
)
def test_a_file_that_is_given_to_a_shell_is_read_whatever_its_name_and_mode(tmp_path, monkeypatch, command):
    monkeypatch.delenv("BASH_FUNC_module%%", raising=False)
    (tmp_path / "job.slurm").write_text("module load tides\n")
    with pytest.raises(Refusal, match=r"job\.slurm calls `module load`"):
        member(tmp_path, *command)
    assert member(tmp_path, "sh", "-c", "cp job.slurm kept")


@pytest.mark.parametrize(("shell", "reads"), [("/bin/csh", True), ("/usr/bin/env tcsh", True), ("/bin/csh -ef", False)])
def test_what_a_shell_reads_unasked_travels(home, tmp_path, monkeypatch, shell, reads):
    for name in (".cshrc", "settings"):
        (home / name).write_text("module load tides\n")
    monkeypatch.setenv("BASH_ENV", str(home / "settings"))
    script(tmp_path / "in/go", f"#!{shell}\necho\n".encode())
    found = member(tmp_path / "in", "./go", software="mine")
    assert (home / ".cshrc" in brought(found)) == reads
    assert home / "settings" in brought(found) and b"BASH_ENV" in found.bundle["settings.msgpack"]


def test_a_command_is_looked_up_as_the_rank_would(home, tmp_path, monkeypatch):
    for build in ("old", "new/bin", "new"):
        (home / build).mkdir(parents=True, exist_ok=True)
        compile_c(home / build, "model", "int main(void) {}")
    monkeypatch.setenv("PATH", f"{home}/old:/usr/bin:/bin")
    (tmp_path / "in/link").symlink_to(home / "new/bin")
    for command, env, expected in [
        ("model", {"PATH": f"{home}/new/bin"}, "new/bin"),
        ("model", {"PATH": "../home/new/bin"}, "new/bin"),
        ("link/../model", {}, "new"),
    ]:
        [program] = member(tmp_path / "in", command, env=env).spec.programs
        assert program.executable == f"root{home}/{expected}/model"


def test_a_folder_of_compiled_modules_beside_a_script_travels(home, tmp_path):
    (home / "fortran").mkdir()
    compile_c(home, "fortran/kern.cpython-311-x86_64-linux-gnu.so", "", "-shared")
    (home / "model.py").write_text("import fortran.kern\n")
    found = member(tmp_path / "in", "/usr/bin/python3", str(home / "model.py"), software="mine")
    assert any(path.is_relative_to(home / "fortran") for path in brought(found))


def test_a_secret_that_an_own_package_names_is_not_dropped_in_silence(home, tmp_path, monkeypatch):
    for name, text in (("ocean", "import os, forcing"), ("forcing", "os.environ['CASE_KEY']"), ("idle", "'OLD_KEY'")):
        (home / name).mkdir()
        (home / name / "__init__.py").write_text(text)
    monkeypatch.setenv("PYTHONPATH", str(home))
    monkeypatch.setenv("OLD_KEY", "ssp126")
    assert member(tmp_path / "in", "/usr/bin/python3", "-m", "ocean")
    monkeypatch.setenv("CASE_KEY", "ssp585")
    with pytest.raises(Refusal, match=r"forcing/__init__.py names the variable CASE_KEY"):
        member(tmp_path / "in", "/usr/bin/python3", "-m", "ocean")


def test_with_the_sites_software_only_a_pythons_own_packages_leave_the_path(home, monkeypatch):
    own, of_a_python = (home / prefix / "lib/python3.11/site-packages" for prefix in ("opt", "venv"))
    (home / "venv/bin").mkdir(parents=True)
    (home / "venv/bin/python").touch()
    monkeypatch.setenv("PYTHONPATH", f"{own}:{of_a_python}:/usr/lib/python3/dist-packages")
    assert Shell().for_sites_software["PYTHONPATH"] == str(own)


@pytest.mark.parametrize(
    "text",
    [
        '#!/usr/bin/python3\n"""To run it:\nbash job.slurm\n"""\nif ml is None: pass',
        '#!/bin/bash\necho "$(date): 60 levels (ml only). Or: bash job.slurm"',
    ],
)
def test_what_a_script_only_says_is_no_call(tmp_path, text):
    (tmp_path / "job.slurm").write_text("srun model\n")
    script(tmp_path / "go", text.encode())
    assert member(tmp_path, "./go").spec.programs[0].source == "input"


@pytest.mark.parametrize("line", ["./prep.sh -nml input", "gmsh -clmax 1", "ssh -l me host"])
def test_an_option_with_an_l_makes_no_login_shell(tmp_path, monkeypatch, line):
    monkeypatch.delenv("BASH_FUNC_module%%", raising=False)
    script(tmp_path / "go", f"#!/bin/bash\nmodule load tides\n{line}\n".encode())
    with pytest.raises(Refusal, match="calls `module load`"):
        member(tmp_path, "./go")


def test_the_folder_that_a_shells_settings_go_through_travels(home, tmp_path):
    (home / ".csh.d").mkdir()
    (home / ".csh.d/aliases.csh").write_text("alias ll ls -l\n")
    (home / ".cshrc").write_text("foreach f (~/.csh.d/*.csh)\n source $f\nend\n")
    script(tmp_path / "in/go", b"#!/bin/csh\necho\n")
    assert home / ".csh.d" in brought(member(tmp_path / "in", "./go", software="mine"))


@pytest.mark.parametrize(
    ("line", "travels"),
    [
        ("setenv API_TOKEN hunter2hunter2", False),
        ("if (1) setenv\tDB_PASSWORD  'hunter2hunter2'", False),
        ("set secret   = ( hunter2hunter2 )", False),
        ('{"key"  : "0123456789abcdef0123456789abcdef"}', False),
        ('{"api_key": "hunter2hunter2"}', False),
        ("api_token:   Zx81kqPw7Lm2", False),
        ("setenv DB_PASSWORD \\\n  hunter2hunter2", False),
        ('{"secret_key": "Zx81kqPw7Lm2Rt"}', False),
        ('{"pad_token": "<extra_id_0>"}', True),
        ('{"password": "my old boat"}', False),
        ("archive:\n  db_password: my old boat", False),
        ("[ftp]\r\npassphrase = my old boat\r", False),
        ("password: null  # the archive needs none\n# password: ask the group for it", True),
        ('{"token": "3f2b8c1e-9d4a-4e7b-a1c5-6f0e2d9b7a34"}', False),
        ("sort_key   = 'temperature'", True),
        ('{"time_key": "ocean_time", "pad_token": "<endoftext>"}', True),
        ('{"key": "temperature", "sha": "0123456789abcdef0123456789abcdef"}', True),
        ("setenv API_TOKEN `cat ~/.token`\nsetenv MODEL_ROOT /opt/models/ocean", True),
    ],
)
@pytest.mark.parametrize("place", [".cshrc", "dotfiles/cshrc", ".csh.d/keys.csh"])
def test_a_start_up_file_with_a_secret_stays_behind(home, tmp_path, place, line, travels):
    (home / place).parent.mkdir(exist_ok=True)
    (home / place).write_text(f"{line}\n")
    if place.startswith("dotfiles"):
        (home / ".cshrc").symlink_to(place)
    elif place != ".cshrc":
        (home / ".cshrc").write_text("foreach f (~/.csh.d/*.csh)\n source $f\nend\n")
    script(tmp_path / "in/go", b"#!/bin/csh\necho\n")
    bundle, name = member(tmp_path / "in", "./go", software="mine").bundle, f"root{home}/{place}"
    assert bool(bundle.get(name, bundle.get(os.path.dirname(name)))) == travels


def test_mamba_run_brings_its_environment_and_takes_no_lock(home, tmp_path, monkeypatch):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", prefix := home / "sci"], check=True)
    (prefix / "conda-meta").mkdir()
    script(home / "build/micromamba", b"#!/bin/sh\n")
    monkeypatch.setenv("PATH", f"{home}/build:{os.environ['PATH']}")
    words = ["micromamba", "run", "-p", str(prefix), "python"]
    for command in (words, ["sh", "-c", " ".join(words)]):
        found = member(tmp_path / "in", *command, software="mine")
        assert prefix / "lib" in brought(found) and found.spec.env["MAMBA_USE_LOCKFILES"] == "false"
    assert "MAMBA_USE_LOCKFILES" not in member(tmp_path / "in", "micromamba", "list").spec.env


@pytest.mark.parametrize(
    "lines",
    [
        "export PATH=/usr/bin:/bin\nbash <<END\nmodule load netcdf\nEND",
        "env -i bash <<END\nmodule load netcdf\nEND",
        "echo $((1<<bits))\ntype module && module load netcdf",
    ],
)
def test_a_call_that_works_here_and_that_no_node_could_watch_for_is_refused(tmp_path, monkeypatch, lines):
    monkeypatch.delenv("BASH_FUNC_module%%", raising=False)
    monkeypatch.setenv("MODULEPATH", "/opt/modules")
    script(tmp_path / "go", f"#!/bin/bash\n{lines}\n".encode())
    with pytest.raises(Refusal, match="calls `module load`"):
        member(tmp_path, "./go")


def test_the_users_defaults_for_sbatch_go_with_the_job_and_leave_its_key_alone():
    defaults = {"SBATCH_OPEN_MODE": "append", "SBATCH_TIMELIMIT": "5", "SRUN_EXPORT_ENV": "ALL"}
    shell = Shell(defaults | {"SLURM_NTASKS": "4", "SRUN_CPUS_PER_TASK": "8", "SRUN_DEBUG": "3"})
    assert shell.env == defaults
    assert lasting_settings(shell.settings(with_paths=True)) == Shell({}).settings(with_paths=True)


def test_the_users_open_mode_for_srun_goes_with_the_job_and_leaves_its_key_alone():
    shell = Shell({"SLURM_OPEN_MODE": "append", "SLURM_OPEN_MODES": "x"})
    assert shell.env == {"SLURM_OPEN_MODE": "append"}
    assert lasting_settings(shell.settings(with_paths=True)) == Shell({}).settings(with_paths=True)


def test_a_stand_ins_script_brings_no_second_copy_of_what_a_link_among_its_inputs_leads_to(tmp_path):
    """That copy could not be sent while the file grows, and would not stay behind with Cylc's log."""
    for folder in ("in", "far"):
        (tmp_path / folder).mkdir()
    for name in ("far/growing", "beside"):
        (tmp_path / name).write_text("1\n")
    (tmp_path / "in/log").symlink_to("../far"), (tmp_path / "in/up").symlink_to("..")
    script(path := tmp_path / "in/go", f"#!/bin/sh\ncat {tmp_path}/in/log/growing {tmp_path}/in/up/beside\n".encode())
    [found] = expand(SbatchJob(command=[str(path)], batch=True, input=str(path.parent), software="mine"))
    assert brought(found) & {tmp_path / "far/growing", tmp_path / "beside"} == {tmp_path / "beside"}
