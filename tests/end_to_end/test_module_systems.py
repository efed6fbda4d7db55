"""A batch script calls the real Lmod and Environment Modules, at a site that lacks them and their software."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.lab import running_lab, site, trace
from towline.programs.profile.login import variables_in

UNPACKED = Path(sys.prefix, "module-systems")  # by scripts/setup
HOMES = {"lmod": "usr/share/lmod/lmod", "environment-modules": "usr/share/modules"}
_OWN_PATH = re.compile(
    rb"/(usr/share/(lmod|modules)|etc/(lmod|environment-modules)|usr/lib[\w/-]*/(modulecmd|libtclenvmod))"
)
MODEL = """#include <mpi.h>
#include <stdio.h>
int version(void);
int main(void) { MPI_Init(0, 0); printf("model %d\\n", version()); return MPI_Finalize(); }"""
SCRIPTS = {
    "bash": "#!/bin/bash -e\n#SBATCH -n 2\nmodule purge; ml tides/1\nUSE\n"
    "for v in tides/2; do module swap tides/1 $v; done\nUSE",
    "sh": "#!/bin/sh\n#SBATCH -n 2 --export=NONE\nunset SLURM_EXPORT_ENV\n. ./settings\nUSE\n"
    "module switch tides/1 tides/2\nUSE",
    "csh": "#PBS -S /bin/csh -l select=1:ncpus=2\nmodule load tides/1\nUSE\n"
    "module unload tides\nmodule load tides\nUSE",
}
USE = "mpiexec -n 2 ./model; gauge; cat $TIDES_HOME/share/table; echo $LOADEDMODULES $1"


def install(name, top):
    """Debian's package, moved to a place that the lab's sites lack."""
    shutil.copytree(UNPACKED / name, top, symlinks=True)

    def moved(data):
        return _OWN_PATH.sub(lambda found: bytes(top) + found[0], data)

    for path in list(top.rglob("*")):
        if path.is_symlink():
            target = os.fsencode(path.readlink())
            path.unlink()
            os.symlink(moved(target) if target.startswith(b"/") else target, path)
        elif path.is_file() and b"\0" not in (data := path.read_bytes()):
            path.write_bytes(moved(data))
    return top / HOMES[name]


def build(output, source, *options, compiler="cc"):
    output.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run([compiler, "-x", "c", "-o", output, "-", *options], input=source, text=True, check=True)


def add_module(top, version):
    home = top / "tides" / str(version)
    build(home / "lib/libtides.so", f"int version(void) {{ return {version}; }}", "-shared", "-fPIC")
    gauge = '#include <stdio.h>\nint version(void);\nint main(void) { printf("gauge %d\\n", version()); }'
    build(home / "bin/gauge", gauge, f"-L{home}/lib", "-ltides")
    (home / "share").mkdir()
    (home / "share/table").write_text(f"table {version}\n")
    (top / "modulefiles/tides").mkdir(parents=True, exist_ok=True)
    (top / "modulefiles/tides" / str(version)).write_text(
        f"#%Module\nsetenv TIDES_HOME {home}\nprepend-path PATH {home}/bin\nprepend-path LD_LIBRARY_PATH {home}/lib\n"
    )


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with running_lab(tmp_path_factory.mktemp("modules") / "lab", trace(site("kestrel", node_limit=3)), stores=1) as lab:
        yield lab


@pytest.mark.skipif(not UNPACKED.exists(), reason="needs Debian's lmod and environment-modules: run scripts/setup dev")
@pytest.mark.parametrize("name", HOMES)
def test_module_gives_what_it_gives_here_and_that_software_travels(lab, tmp_path, name):
    apps, work, home = (
        tmp_path / "apps",
        tmp_path / "work",
        install(name, tmp_path / "system"),
    )
    for version in (1, 2):
        add_module(apps, version)
    build(work / "model", MODEL, f"-L{apps}/tides/1/lib", "-ltides", compiler="mpicc.mpich")
    (work / "settings").write_text("module load tides/1\n")
    (tmp_path / "home").mkdir()
    env = lab.env | {"HOME": str(tmp_path / "home"), "MODULEPATH": str(apps / "modulefiles")}
    env = variables_in(
        subprocess.check_output(["bash", "-c", f". {home}/init/bash; module load tides/2; env -0"], env=env)
    )
    jobs = []
    for shell, text in SCRIPTS.items():
        (work / f"job.{shell}").write_text(text.replace("USE", USE) + "\n")
        submit = [Path(sys.executable).with_name("towline"), "submit", f"job.{shell}", "ebb"]
        jobs += subprocess.check_output(submit, cwd=work, env=env, stdin=subprocess.DEVNULL, text=True).split()
    for job in jobs:
        lab.towline("wait", job, "--timeout", "200s")
        lines = re.findall(r"(?m)^(?:model|gauge|table|tides).*", printed := lab.towline("logs", job).stdout)
        wanted = (f"model {at},model {at},gauge {at},table {at},tides/{at} ebb" for at in (1, 2))
        assert ",".join(lines) == ",".join(wanted), printed + lab.towline("logs", job, "--stderr").stdout
