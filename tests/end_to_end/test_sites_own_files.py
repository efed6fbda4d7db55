"""A site's command or data stands in for the submitter's only if it is the same, or if the job has asked for that."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.end_to_end.test_installed_programs import build, run, top, write
from tests.end_to_end.test_left_behind import submitter_has
from tests.end_to_end.test_submitters_files import seen_as
from tests.programs.test_resolve import script
from tests.support.lab import running_lab, site, trace
from tests.support.scenario import LabJob

__all__ = ["run", "top"]

RARE = "/usr/bin/mcookie"  # no job takes it along unless it names it
UNNAMED = ["--", "sh", "-c", "$(cat name)"]


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    """Its sites share one folder among the system's directories with the submitter, and one elsewhere."""
    sites, top = (site("kestrel", node_limit=2), site("marlin", node_limit=2)), tmp_path_factory.mktemp("sites")
    (top / "shared").mkdir()
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as in_var,
        running_lab(top / "lab", trace(*sites), shared=[in_var, str(top / "shared")], stores=1) as lab,
    ):
        lab.shared, lab.in_var = top / "shared", Path(in_var)
        yield lab


def with_own_build(top, command):
    """A prefix for `towline`, with which the submitter has another build of the command than the sites."""
    build(top, "mine", 'int main(void) { puts("mine"); }')
    return seen_as(top / "mine", command)


@pytest.mark.parametrize("command", ["tac", "make"])  # cmake and `gcc -flto` run make unasked
def test_a_standard_command_is_the_submitters_however_it_is_called(run, top, command):
    write(top, {"in/name": command})
    assert run(*UNNAMED, prefix=with_own_build(top, f"/usr/bin/{command}")) == "mine\n"


def test_a_command_that_a_program_gives_to_a_shell_is_the_submitters(run, top):
    build(top, "in/model", '#include <stdlib.h>\nint main(void) { return system("cd . && mcookie -v"); }')
    assert run("--", "./model", prefix=with_own_build(top, RARE)) == "mine\n"


def test_so_is_one_that_a_makefile_or_an_awk_program_runs(run, top):
    write(top, {"in/build": "include parts/rules", "in/parts/rules": "TOOL = mcookie\nall:\n\t@$(TOOL) -v"})
    assert run("--", "make", "-f", "build", prefix=with_own_build(top, RARE)) == "mine\n"
    write(top, {"in/program": 'BEGIN { system("mcookie -v") }'})
    assert run("--", "awk", "-f", "program", prefix=with_own_build(top, RARE)) == "mine\n"


def test_any_other_command_must_be_the_submitters_build_and_both_remedies_work(run, top):
    write(top, {"in/name": "mcookie"})
    assert len(run(*UNNAMED)) == 33
    prefix = with_own_build(top, RARE)
    reason = run(*UNNAMED, prefix=prefix, fails=True)
    assert f"--bring {RARE}" in reason and f"--site-software {RARE}" in reason
    assert run("--bring", RARE, *UNNAMED, prefix=prefix) == "mine\n"
    assert len(run("--site-software", RARE, "--", "sh", "-c", "mcookie", prefix=prefix)) == 33


def test_a_command_that_describes_the_machine_is_each_sites_own(run, top):
    write(top, {"in/name": "getconf PAGESIZE"})
    assert run(*UNNAMED, prefix=with_own_build(top, "/usr/bin/getconf")) == "4096\n"
    write(top, {"in/name": "/usr/sbin/ldconfig --version"})
    assert run(*UNNAMED, prefix=submitter_has("/usr/sbin", "echo >> ldconfig")).startswith("ldconfig")


def test_a_sites_data_among_the_systems_directories_does_not_pass_for_the_submitters(run, top):
    write(top, {"in/name": "usr/share/common-licenses"})
    prefix = submitter_has("/usr/share/common-licenses", "echo mine > BSD")
    read = ["--", "sh", "-c", "cat /$(cat name)/BSD"]
    assert "--bring /usr/share/common-licenses/BSD," in run(*read, prefix=prefix, fails=True)
    assert run("--bring", "/usr/share/common-licenses/BSD", *read, prefix=prefix) == "mine\n"


def test_a_file_too_large_to_hash_does_not_pass_by_its_size_and_time(lab, run, top):
    data, mine = lab.shared / top.name, top / "mine"
    for folder, text in ((data, "old\n"), (mine, "new\n")):
        write(folder, {"forcing": text})
        os.truncate(folder / "forcing", (1 << 30) + 1)
        os.utime(folder / "forcing", (1e9, 1e9))
    read = ["--", "head", "-c", 4, data / "forcing"]
    assert f"{data}/forcing, which the program reads, may differ" in run(*read, prefix=seen_as(mine, data), fails=True)
    assert run(*read) == "old\n"


@pytest.mark.parametrize(("use", "software"), [("cat ", "site"), ("", "mine")])
def test_a_sites_data_or_command_among_the_systems_directories_must_not_change_over_a_move(lab, top, use, software):
    (path := lab.in_var / top.name / "table").parent.mkdir()
    script(path, b"echo 1\n")
    write(top, {"in/name": str(path)})
    script(top / "in/go", f'#!/bin/sh\n{use}$(cat name); until [ -e "$HURRY" ]; do sleep 0.1; done\n'.encode() * 2)
    job = LabJob(lab, top / "in", 1, ["./go"], hurry := lab.shared / f"hurry-{top.name}", "--software", software)
    job.suffer(lambda pilot: (script(top / "x", b"echo 2\n"), shutil.move(top / "x", path), lab.kill(pilot)))
    hurry.touch()
    lab.towline("wait", job.id, check=False)
    assert f"{path}, which the program reads, differs" in lab.towline("status", job.id).stdout
