"""A delivery never replaces what its user has written."""

import os

from tests.support.command import towline  # noqa: F401
from tests.support.lab import wait_until


def test_an_edit_that_keeps_a_delivered_files_size_and_time_is_not_overwritten(towline, tmp_path):  # noqa: F811
    (out := tmp_path / "out").mkdir()
    script = "echo ebb > tide.nc; until [ -e go ]; do sleep 0.1; done; echo flood > tide.nc"
    options = "--checkpoint-every", "1s", "--deliver", f"*.nc:local:{out}"
    job = towline("submit", "-n", 1, *options, "--", "sh", "-c", script).stdout.strip()
    wait_until((file := out / "tide.nc").exists)
    before = file.stat()
    file.write_text("low\n")
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    (towline.cwd / "go").touch()
    towline("put", job, "go")
    wait_until(lambda: any(word in towline("status", job, "--json").stdout for word in ('"completed"', "in the way")))
    assert file.read_text() == "low\n"
