"""Calls of a job's processes that are answered wrongly, or pass unjudged."""

import os
import subprocess

import pytest

LINK_SIZE = """#include <stdio.h>
#include <sys/stat.h>
int main(void) { struct stat status; lstat("grid", &status); printf("%ld\\n", status.st_size); }
"""


def test_a_static_tool_is_told_the_length_of_an_absolute_links_text(towline):
    if subprocess.run(
        ["cc", "-static", "-xc", "-", "-o", "tool"], input=LINK_SIZE, text=True, cwd=towline.cwd
    ).returncode:
        pytest.skip("needs a static C library")
    (towline.cwd / "grid.1").touch()
    (towline.cwd / "grid").symlink_to(target := towline.cwd / "grid.1")
    assert int(towline("run", "-n", 1, "sh", "-c", "./tool | cat").stdout) == len(os.fsencode(target))
