"""A job whose destination has a release's ledger, with files that were dropped, replaced and archived."""

import contextlib
import subprocess

import pytest

from tests.support.lab import wait_until
from tests.upgrade.releases import Job, uninstall

SCRIPT = """
for name in archived appended renamed; do echo $name > $name.nc; done
echo read > read.nc; cat read.nc > /dev/null
until [ -e "$HURRY" ]; do sleep 0.2; done
echo more >> appended.nc; mv renamed.nc aside; echo anew > renamed.nc; echo last > last.nc
"""


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", ["1d6c495b", "deaa6be6", "27477069"])  # the releases that deliver
def test_a_half_delivered_job_goes_on_to_the_right_end(commit, old, new, hurry, tmp_path):
    there, tape = tmp_path / "there", tmp_path / "tape"

    def is_dropped():
        command = [old.program, "cat", job.id, "archived.nc"]
        return "Put it back" in subprocess.run(command, env=old.env, capture_output=True, text=True).stderr

    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        options = ["--env", f"HURRY={hurry}", "--checkpoint-every", "1s", "--deliver", f"*.nc:local:{there}"]
        job = Job(old, tmp_path / "in", 1, ["sh", "-c", SCRIPT], *options)
        wait_until(lambda: len(list(there.glob("*.nc"))) == 4, 200, "the first files")
        tape.mkdir()
        for name in ("archived.nc", "read.nc"):
            (there / name).rename(tape / name)
        wait_until(is_dropped, 200, "a drop")
        old("hold", job.id), old("down"), uninstall(old)

        new("up"), hurry.touch(), new("release", "--all")
        new("wait", job.id, "--timeout", "150s")
        expected = {"appended.nc": b"appended\nmore\n", "renamed.nc": b"anew\n", "last.nc": b"last\n"}
        assert {path.name: path.read_bytes() for path in there.glob("*.nc")} == expected
        (tape / "archived.nc").rename(there / "archived.nc")
        expected |= {"archived.nc": b"archived\n", "read.nc": b"read\n", "aside": b"renamed\n"}
        assert job.result(new, tmp_path / "out")[1] == expected
