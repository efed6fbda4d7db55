"""A job that makes a program anew below TOWLINE_WRITABLE never runs the old one that went with it."""

import shutil

import pytest

from tests.programs.test_resolve import compile_c
from tests.support.command import towline
from tests.support.lab import wait_until

__all__ = ["towline"]


@pytest.mark.parametrize("replaced", ["tool", "libdrag.so"])
def test_a_brought_binary_that_the_job_has_replaced_fails_it_unless_it_is_the_same(towline, tmp_path, replaced):
    for folder, number in ((old := tmp_path / "old", 1), (new := tmp_path / "new", 2)):
        folder.mkdir()
        compile_c(folder, "libdrag.so", f"int drag(void) {{ return {number}; }}", "-shared")
        source = f'#include <stdio.h>\nint drag(void);\nint main(void) {{ printf("{number}%d ", drag()); }}'
        compile_c(folder, "tool", source, "-L.", "-ldrag", "-Wl,-rpath,$ORIGIN")
    shutil.copytree(old, place := tmp_path / "place")
    run = ["run", "-n", 1, "--software", "mine", "--env", f"TOWLINE_WRITABLE={place}", "./go"]
    towline.script("go", f"{place}/tool; cat update > {place}/{replaced}; {place}/tool")

    shutil.copyfile(old / replaced, towline.cwd / "update")
    assert towline(*run).stdout == "11 11 "
    shutil.copyfile(new / replaced, towline.cwd / "update")
    assert f"{place}/{replaced} has changed at" in towline(*run, status=1).stderr

    towline.script("go", f"cp update {place}/tool; chmod +x {place}/tool; {place}/tool")
    shutil.copyfile("/usr/bin/true", towline.cwd / "update")
    (place / "tool").unlink()
    assert towline(*run).stdout == ""


def test_a_program_that_the_job_replaced_before_a_move_does_not_run_as_it_was(towline, tmp_path):
    (place := tmp_path / "place").mkdir()
    shutil.copy("/usr/bin/true", place / "tool")
    wait = f"touch {place}/made; until [ -e {place}/go ]; do sleep 0.1; done"
    towline.script("go", f"cp /usr/bin/false {place}/tool; {wait}; {place}/tool")
    towline("submit", "-n", 1, "--software", "mine", "--env", f"TOWLINE_WRITABLE={place}", "./go")
    wait_until((place / "made").exists, 100, "the job to replace its program")
    towline("hold", 1)
    (place / "go").touch()
    towline("release", 1)
    assert f"{place}/tool has changed at" in towline("wait", 1, status=1).stderr
