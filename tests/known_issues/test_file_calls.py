"""Calls of a job's processes that are answered wrongly, or pass unjudged."""

import errno
import os
import subprocess

import pytest

from tests.files.test_small_disk import FAIL_CALL, running_job
from tests.known_issues.runner import known_issue
from tests.known_issues.test_nodes import in_a_loop
from tests.known_issues.test_scripts import run
from towline.pilot.files import workspace

LINK_SIZE = """#include <stdio.h>
#include <sys/stat.h>
int main(void) { struct stat status; lstat("grid", &status); printf("%ld\\n", status.st_size); }
"""


@known_issue("times-of-outside-folder-change-unjudged")
def test_a_job_does_not_change_the_times_of_a_folder_outside(towline, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    run(towline, "-n", 1, "touch", "-d", "@1000000000", outside)
    return outside.stat().st_mtime != 1_000_000_000


def test_a_static_tool_is_told_the_length_of_an_absolute_links_text(towline):
    if subprocess.run(
        ["cc", "-static", "-xc", "-", "-o", "tool"], input=LINK_SIZE, text=True, cwd=towline.cwd
    ).returncode:
        pytest.skip("needs a static C library")
    (towline.cwd / "grid.1").touch()
    (towline.cwd / "grid").symlink_to(target := towline.cwd / "grid.1")
    assert int(towline("run", "-n", 1, "sh", "-c", "./tool | cat").stdout) == len(os.fsencode(target))


async def test_a_write_that_the_disk_refuses_only_at_close_is_noticed_at_an_exec(tmp_path, monkeypatch):
    assert await is_refusal_noticed(tmp_path, monkeypatch, "os.execv('/bin/true', ['true'])")


@known_issue("refused-write-is-missed-at-exec")
@in_a_loop
async def test_a_write_that_the_disk_refuses_only_at_close_is_noticed_at_a_kill(tmp_path, monkeypatch):
    return await is_refusal_noticed(tmp_path, monkeypatch, "os.kill(os.getpid(), 9)")


async def is_refusal_noticed(tmp_path, monkeypatch, end):
    monkeypatch.setattr(workspace, "is_local", lambda _: False)
    async with running_job(tmp_path) as job:
        (process,) = await job.start(1)
        await process("fd = os.open('day', os.O_WRONLY | os.O_CREAT); os.write(fd, b'2')")
        in_child = "if not os.fork():\n try: exec(fail); exec(end)\n finally: os.kill(os.getpid(), 9)\nos.wait()"
        await process(in_child, fail=FAIL_CALL, end=end, call=3, number=errno.EDQUOT)
        breaks = len(job.breaks)
        job.breaks.clear()
        return breaks > 0
