"""A job gets the submitter's variables, limits and umask, but not what is this machine's or looks secret."""

import base64
import random
import subprocess

import pytest

from tests.programs.test_resolve import compile_c, member, script
from tests.support.command import TOWLINE
from towline.client import Refusal
from towline.programs.environment import looks_secret
from towline.protocol.settings import SETTINGS_FILE, decode_settings

LARGE_ARRAY = """
#include <stdio.h>
#include <string.h>
int main(void) { volatile char field[200 << 20]; memset((char *)field, 1, sizeof field); return !puts("filled"); }
"""
LAUNCHER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    char *argv[] = {"model", 0};
    setenv("LD_LIBRARY_PATH", "/nowhere", 1);
    unsetenv("LD_PRELOAD");
    switch (atoi(getenv("PMI_RANK"))) {
    case 0: execl("./model", "model", NULL); break;
    case 1: execlp("./model", "model", NULL); break;
    case 2: execle("./model", "model", NULL, environ); break;
    case 3: fexecve(open("model", O_RDONLY | O_CLOEXEC), argv, environ); break;
    case 4: execveat(open(".", O_PATH), "model", argv, environ, 0); break;
    case 5: syscall(SYS_execve, "./model", argv, environ); break;
    }
    return 1;
}
"""
SUM = """
#include <mpi.h>
#include <stdio.h>
int main(void) {
    int one = 1, sum;
    MPI_Init(0, 0);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("%d\\n", sum);
    return MPI_Finalize();
}
"""


def run_from_shell(towline, prelude, *words, check=True):
    command = ["bash", "-c", f'{prelude}; exec "$@"', "-", TOWLINE, "run", "-n", "1", *words]
    done = subprocess.run(command, cwd=towline.cwd, env=towline.env, input=b"", capture_output=True, timeout=200)
    assert (done.returncode == 0) == check, done.stderr
    return done.stdout


def test_variables_whose_names_are_built_and_exported_functions_arrive(towline):
    script(
        towline.cwd / "go.sh", b'#!/bin/bash\nfor k in DT RAW; do v=MODEL_$k; echo "${!v:-default}"; done; twice 4\n'
    )
    prelude = r"export MODEL_DT=300 MODEL_RAW=$'caf\xe9'; twice() { echo $((2 * $1)); }; export -f twice"
    assert run_from_shell(towline, prelude, "--", "./go.sh") == b"300\ncaf\xe9\n8\n"


@pytest.mark.parametrize("software", ["mine", "site"])
def test_limits_and_umask_are_the_submitters_in_ranks_and_steps(towline, software):
    compile_c(towline.cwd, "model", LARGE_ARRAY)
    report = "ulimit -s; ulimit -n; ulimit -t; ulimit -v; touch $0.made; stat -c %a $0.made"
    towline.script("go.sh", f"./model; {report}")
    towline("submit", "-n", "1", "--", "true")  # starts the daemons, from a shell with the usual limits
    prelude = "ulimit -S -s unlimited -n 2000 -t 5000 -v 90000000; umask 077"
    printed = run_from_shell(towline, prelude, "--software", software, "--after", report, "--", "./go.sh")
    assert printed.split() == [b"filled", *[b"unlimited", b"2000", b"5000", b"90000000", b"600"] * 2]


def start_daemons_with(towline, limit):
    command = ["prlimit", limit, TOWLINE, "submit", "-n", "1", "--", "true"]
    subprocess.run(command, cwd=towline.cwd, env=towline.env, stdin=subprocess.DEVNULL, check=True)


@pytest.mark.parametrize(
    ("limit", "wanted", "remedy"),
    [
        ("--stack=8388608:16777216", "-s unlimited", "ulimit -s 16384"),
        ("--nofile=2000:2000", "-n 3000", "ulimit -n 2000"),
    ],
)
def test_a_node_that_cannot_give_the_stack_or_descriptors_fails_the_job_with_the_remedy(towline, limit, wanted, remedy):
    start_daemons_with(towline, limit)
    usual = "ulimit -S -s 8192 -n 1024"
    said = run_from_shell(towline, f"{usual}; ulimit -S {wanted}; exec 2>&1", "--", "echo", "ran", check=False)
    assert f"submit it after `{remedy}`".encode() in said and b"ran" not in said.split()
    assert run_from_shell(towline, f"{usual}; {remedy}", "--", "echo", "ran") == b"ran\n"


def test_a_job_that_fails_is_told_of_a_limit_that_its_node_has_lowered(towline):
    start_daemons_with(towline, f"--fsize={1 << 30}:{1 << 30}")
    assert run_from_shell(towline, "true", "--", "echo", "ran") == b"ran\n"
    said = run_from_shell(towline, "exec 2>&1", "--", "truncate", "-s", "2G", "big", check=False)
    assert b"allows less than the submitter had: ulimit -f 1048576" in said


def test_a_low_limit_on_descriptors_leaves_room_for_towlines(towline):
    assert run_from_shell(towline, "ulimit -S -n 256", "--", "sh", "-c", "ulimit -n | cat") == b"1024\n"


def test_every_kind_of_exec_keeps_towlines_libraries(towline):
    compile_c(towline.cwd, "model", SUM, compiler="mpicc.mpich")
    compile_c(towline.cwd, "launcher", LAUNCHER)
    assert towline("run", "-n", "6", "--", "./launcher").stdout == "6\n" * 6


@pytest.mark.parametrize("software", ["mine", "site"])
def test_plain_commands_load_no_mpi_but_what_they_start_has_it(towline, software):
    compile_c(towline.cwd, "model", SUM, compiler="mpicc.mpich")
    towline.script("go.sh", "grep -c libmpi /proc/self/maps; env nice sh -c 'timeout 100 ./model'")
    assert sorted(towline("run", "-n", "2", "--software", software, "--", "./go.sh").stdout.split()) == list("0022")


def test_secrets_and_this_machines_variables_stay_behind(tmp_path, monkeypatch):
    staying = {"API_TOKEN": "t0p", "DATABASE": "pg://me:pw@db", "SSH_AUTH_SOCK": "/s", "SLURM_JOB_ID": "7"}
    going = {"TIDE_GAUGE": "7", "OMP_STACKSIZE": "1G", "_LMFILES_": "/m"}
    for name, value in (staying | going).items():
        monkeypatch.setenv(name, value)
    script(tmp_path / "start.sh", b"#!/bin/sh\necho $API_TOKEN\n")
    with pytest.raises(Refusal, match=r"start\.sh names the variable API_TOKEN.*--env API_TOKEN="):
        member(tmp_path, "./start.sh")
    found = member(tmp_path, "./start.sh", env={"API_TOKEN": ""})
    inherited = {name.decode() for name in decode_settings(found.bundle[SETTINGS_FILE]).env}
    assert inherited & {*staying, *going} == set(going)
    assert found.spec.env.keys() & going == {"OMP_STACKSIZE"}


@pytest.mark.parametrize(
    ("name", "value", "secret"),
    [
        ("DB_PASS", "x", True),
        ("PGPASSWORD", "x", True),
        ("CDSAPI_KEY", "x", True),
        ("GH", "ghp_" + "a" * 36, True),
        ("CONNECTION", "host=db password=x", True),
        ("DEPLOY", "-----BEGIN OPENSSH PRIVATE KEY-----\nabc", True),
        ("WEATHER", "0f1e2d3c4b5a69788796a5b4c3d2e1f0", True),
        ("CASE", "b.e21.BHISTcmip6.f09_g17.LE2-1001.001", False),
        ("RUN", "ORCA025_L75_spinup_1990_2020_v3", False),
        ("WM_OPTIONS", "linux64GccDPInt32Opt", False),
        ("TITLE", "NorthAtlanticOverturningExperiment", False),
        ("NETCDF", "/apps/spack/netcdf-c-4.9.2-x7kq3zt5m2w6r4n5b2v7c3d6f4g2h5j7", False),
        ("SEED", "1" * 40, False),
        ("N_PASSES", "3", False),
        ("KEYWORDS", "tides", False),
        ("TOKENIZERS_PARALLELISM", "false", False),
    ],
)
def test_what_looks_like_a_secret(name, value, secret):
    assert looks_secret(name, value) == secret


def test_nearly_all_random_keys_look_like_secrets():
    keys = [base64.b64encode(random.Random(seed).randbytes(30)).decode() for seed in range(1000)]
    assert sum(looks_secret("X", key) for key in keys) > 950


def test_a_secret_that_an_imported_module_names_is_not_dropped_in_silence(tmp_path, monkeypatch):
    (tmp_path / "model").mkdir()
    (tmp_path / "model/__init__.py").write_text("import os; case = os.environ.get('CASE_KEY', 'default')")
    (tmp_path / "main.py").write_text("import model")
    monkeypatch.setenv("CASE_KEY", "spinup")
    with pytest.raises(Refusal, match="--env CASE_KEY"):
        member(tmp_path, "python3", "main.py")


def test_a_models_variable_travels_though_its_name_resembles_the_machines(tmp_path, monkeypatch):
    going = dict.fromkeys(("TEMP", "TMP", "ENV", "HOST", "MAIL", "DISPLAY", "N_PASS", "SLURM_ARRAY_TASK_ID"), "15")
    going |= dict.fromkeys(("FLUX_SCHEME", "SSH_FILE", "LSF_SCALE", "FI_ZERO", "ALPS_HEIGHT", "LD_RATIO"), "bulk")
    staying = {"TEMPDIR": str(tmp_path), "STY": "71.pts-0.login"}
    staying |= dict.fromkeys(("FLUX_JOB_ID", "SSH_TTY", "LSB_JOBID", "FI_PROVIDER", "PMI_RANK", "LD_BIND_NOT"), "1")
    for name, value in (going | staying).items():
        monkeypatch.setenv(name, value)
    inherited = {name.decode() for name in decode_settings(member(tmp_path, "true").bundle[SETTINGS_FILE]).env}
    assert inherited & {*staying, *going} == set(going)


def test_a_secret_that_a_text_input_or_the_command_names_is_not_dropped_in_silence(tmp_path, monkeypatch):
    monkeypatch.setenv("CODE_VERSION", "0f1e2d3c4b5a69788796a5b4c3d2e1f0")
    (tmp_path / "settings").mkdir()
    (tmp_path / "README.md").write_text("Set CODE_VERSION.")
    member(tmp_path, "true")
    with pytest.raises(Refusal, match="the job's command names the variable CODE_VERSION"):
        member(tmp_path, "sh", "-c", "echo ${CODE_VERSION:-none}")
    (tmp_path / "settings/wanted.txt").write_text("CODE_VERSION\n")
    with pytest.raises(Refusal, match=r"wanted\.txt names the variable CODE_VERSION.*--env CODE_VERSION"):
        member(tmp_path, "true")


def test_a_secret_whose_name_is_built_at_run_time_is_never_unset_for_getenv(towline):
    source = """#include <stdio.h>\n#include <stdlib.h>
    int main(int n, char **argv) { char name[99]; sprintf(name, "%s_KEY", argv[1]); puts(getenv(name) ?: "unset"); }"""
    compile_c(towline.cwd, "model", source)
    secrets = {"CASE_KEY": "spinup", "AWS_KEY": "probed"}
    done = towline("run", "-n", "1", "--", "./model", "CASE", status=1, **secrets)
    assert "asked for the variable CASE_KEY" in done.stderr and not done.stdout
    words = ["--env", "CASE_KEY", "--", "sh", "-c", "./model CASE; ./model CAS; ./model AWS"]
    assert towline("run", "-n", "1", *words, **secrets).stdout.split() == ["spinup", "unset", "unset"]


def test_a_log_that_takes_our_output_is_an_input_of_a_job_that_names_it(towline):
    (towline.cwd / "model.log").write_text("step 500\n")
    run_from_shell(towline, "exec >>model.log", "--", "sh", "-c", "head -n 1 model.log >found")
    assert (towline.cwd / "found").read_text() == "step 500\n"


@pytest.mark.parametrize("software", ["site", "mine"])
def test_a_secret_that_an_installed_package_looks_up_is_never_unset(towline, tmp_path, software):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", tmp_path / "venv"], check=True)
    (next(tmp_path.glob("venv/lib/*/site-packages")) / "ocean.py").write_text(
        "import os, sys; os.environ['A'] = 'b'\n"
        "print(os.environb[b'A'], os.getenv(sys.argv[1] + '_KEY'), {**os.environ}['A'])"
    )
    command, secrets = ["--", tmp_path / "venv/bin/python", "-m", "ocean"], {"CASE_KEY": "ssp585", "AWS_KEY": "probed"}
    run = ["run", "-n", 1, "--software", software]
    done = towline(*run, *command, "CASE", status=1, **secrets)
    assert "asked for the variable CASE_KEY" in done.stderr and not done.stdout
    assert towline(*run, *command, "AWS", **secrets).stdout == "b'b' None b\n"
    assert towline(*run, "--env", "CASE_KEY", *command, "CASE", OTHER_KEY="x", **secrets).stdout == "b'b' ssp585 b\n"
