"""A `module load` that may never run, on a machine that has no modules."""

import pytest

BRANCHES = [
    ("bash", "case $MACHINE in derecho*) module load netcdf ;; esac"),
    ("sh", 'if [ "$MACHINE" = derecho ]; then . ./derecho.env; fi'),
    ("bash", 'sed "/^ *[^ ]*$MACHINE:/!d; s/.*://" <<X | sh\nderecho: (module load netcdf)\nX'),
    ("csh -f", "switch ($MACHINE)\ncase derecho:\n module load netcdf\n breaksw\nendsw"),
]


@pytest.fixture(autouse=True)
def no_modules(towline):
    for name in ("BASH_FUNC_module%%", "MODULEPATH", "MODULESHOME", "LMOD_CMD"):
        towline.env.pop(name, None)
    (towline.cwd / "derecho.env").write_text("module load netcdf\n")


def write(towline, shell, lines):
    (towline.cwd / "go").write_text(f"#!/bin/{shell}\n{lines}\necho done\n")
    (towline.cwd / "go").chmod(0o755)


@pytest.mark.parametrize("software", ["mine", "site"])
@pytest.mark.parametrize(("shell", "lines"), BRANCHES)
def test_it_fails_the_job_if_it_runs_and_only_then(towline, shell, lines, software):
    write(towline, shell, lines)
    words = "run", "-n", 1, "--software", software, "./go"
    assert towline(*words, MACHINE="laptop").stdout == "done\n"
    failed = towline(*words, MACHINE="derecho", status=1)
    assert "called `module`" in failed.stderr and "Load the modules before" in failed.stderr and not failed.stdout


def test_a_file_that_is_always_sourced_always_fails_the_job(towline):
    write(towline, "bash", "source ./derecho.env")
    failed = towline("run", "-n", 1, "./go", status=1)
    assert "Load the modules before" in failed.stderr and not failed.stdout


def test_a_script_that_asks_whether_there_are_modules_hears_a_no(towline):
    write(towline, "bash", "if command -v module; then\n module load netcdf\nfi")
    assert towline("run", "-n", 1, "./go").stdout == "done\n"
