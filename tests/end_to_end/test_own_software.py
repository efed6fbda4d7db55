"""The sites' C library, commands and Python differ from the submitter's, and the job's results are the submitter's."""

import os
import platform
import re
import shutil
import subprocess
import sys
from pathlib import Path

import mpi4py

from tests.support.scenario import PROGRAMS, stock_run
from towline.programs.glibc import glibc_files

LOADER = "/lib64/ld-linux-x86-64.so.2"
REPORT = r"""
#include <gnu/libc-version.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
    char own[4096] = "";
    if (count > 1) return execl("/proc/self/exe", "again", NULL);
    return readlink("/proc/self/exe", own, 4095) < 0 || !printf("%s %s %s\n", gnu_get_libc_version(), *words, own);
}
"""
MODEL = """
import os, pathlib, runpy, subprocess, sys
import tides
home = pathlib.Path(tides.__file__).resolve().parent
runpy.run_path("drift.py", run_name="__main__")
import tides.late, currents, sqlite3
print(tides.late.depth(), currents.SPEED, (home / "table").read_text(), flush=True)
subprocess.run([sys.executable, "-c", "import currents; print(currents.SPEED)"], check=True)
subprocess.run(["factor"], check=True)
"""


def cc(output, source, *flags):
    output.parent.mkdir(parents=True, exist_ok=True)
    command = ["cc", "-x", "c", "-", "-x", "none", "-o", output, *flags]
    subprocess.run(command, input=source, text=True, check=True)


def other_glibc(directory):
    """This machine's, under another version number. Returns the options that link with it."""
    directory.mkdir(parents=True)
    libc = Path(subprocess.check_output(["cc", "-print-file-name=libc.so.6"], text=True).strip()).resolve()
    for name, path in glibc_files(LOADER, libc).items():
        shutil.copy(path, directory / name)
    version = rb"(?<!GLIBC_)%s\0" % re.escape(platform.libc_ver()[1]).encode()
    (directory / "libc.so.6").write_bytes(re.sub(version, b"9.99\0", libc.read_bytes()))
    return [f"-Wl,--dynamic-linker={directory / Path(LOADER).name},-rpath,{directory}"]


def other_factor(directory, monkeypatch):
    cc(directory / "factor", '#include <stdio.h>\nint main(void) { return !puts("the submitter\'s factor"); }')
    monkeypatch.setenv("PATH", f"{directory}:{os.environ['PATH']}")


def test_the_c_library_and_commands_are_the_submitters_before_and_after_a_move(lab, submit, tmp_path, monkeypatch):
    inputs, hidden = tmp_path / "in", tmp_path / "hidden"  # no site can see either
    link = other_glibc(hidden / "glibc")
    cc(inputs / "report1", REPORT, *link)
    subprocess.run(["mpicc.mpich", "-O2", PROGRAMS / "drift.c", "-o", inputs / "model", "-lm", *link], check=True)
    other_factor(hidden / "bin", monkeypatch)
    lines = 'n=1; "./report$n"; factor; ./model 3000; "./report$n" twice; factor'
    (inputs / "run.sh").write_text(f"#!/bin/bash\nset -e\n{lines}\n")
    (inputs / "run.sh").chmod(0o755)
    expected_stdout, expected_files = stock_run(inputs, 3, ["./run.sh"])
    job = submit(3, ["./run.sh"])
    shutil.rmtree(hidden)
    job.suffer(lab.kill, lab.preempt)
    _, stdout, files = job.finish(tmp_path / "out")
    reports = [line for line in stdout.splitlines() if "report1" in line]
    assert reports == [f"9.99 ./report1 {inputs}/report1", f"9.99 again {inputs}/report1"] * 3
    others = [[line for line in text.splitlines() if "report1" not in line] for text in (stdout, expected_stdout)]
    assert others[0] == others[1] and others[0].count("the submitter's factor") == 6
    assert files == expected_files


def test_python_and_its_packages_are_the_submitters_before_and_after_a_move(lab, submit, tmp_path, monkeypatch):
    inputs, hidden = tmp_path / "in", tmp_path / "hidden"
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", inputs / ".venv"], check=True)
    [packages] = (inputs / ".venv").glob("lib/*/site-packages")
    installed = Path(mpi4py.__file__).parents[1]
    for name in ("mpi4py", "numpy", "numpy.libs"):
        shutil.copytree(installed / name, packages / name)
    cc(hidden / "lib" / "libsea.so", "int sea(void) { return 3700; }", "-shared")
    link = ["-shared", f"-L{hidden / 'lib'}", "-lsea", f"-Wl,-rpath,{hidden / 'lib'}"]
    cc(packages / "tides" / "sound.so", "int sea(void); int sound(void) { return sea(); }", *link)
    (packages / "tides" / "__init__.py").touch()
    (packages / "tides" / "table").write_text("neap")
    late = "import ctypes, os\ndepth = ctypes.CDLL(os.path.dirname(__file__) + '/sound.so').sound\n"
    (packages / "tides" / "late.py").write_text(late)
    (hidden / "project").mkdir()
    (hidden / "project" / "currents.py").write_text("import os\nSPEED = os.environ['CURRENT_SPEED']\n")
    (packages / "project.pth").write_text(f"{hidden / 'project'}\n")
    other_factor(hidden / "bin", monkeypatch)
    monkeypatch.setenv("CURRENT_SPEED", "2 knots")
    shutil.copy(PROGRAMS / "drift.py", inputs)
    (inputs / "model.py").write_text(MODEL)
    (inputs / "run.sh").write_text("#!/bin/sh\n. .venv/bin/activate\nexec python model.py 3000\n")
    (inputs / "run.sh").chmod(0o755)
    job = submit(3, ["./run.sh"])
    shutil.rmtree(hidden)
    job.suffer(lab.kill, lab.preempt)
    _, stdout, _ = job.finish(tmp_path / "out")
    ending = "3700 2 knots neap\n2 knots\nthe submitter's factor\n"
    assert stdout.count(ending) == 3
    assert stdout.replace(ending, "") == stock_run(inputs, 3, [sys.executable, "drift.py", "3000"])[0]
