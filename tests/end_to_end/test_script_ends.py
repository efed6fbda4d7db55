"""What a batch script's output holds when the script has ended."""

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import (
    shared_home,  # noqa: F401
    towline,  # noqa: F401
)

# The script's parent is its copier, whose last descriptor of the log reads it.
AWAIT_COPY = 'until [ "$(cat /proc/$PPID/fdinfo/? | grep -cx "pos:.$(wc -c <log)")" -ge 2 ]; do sleep 0.05; done'


@pytest.mark.parametrize("edit", ["s/^9000$/the result, which has been checked/", "s/^5000$/five/"])
def test_an_output_file_that_is_written_anew_is_shown_anew(me, edit):  # noqa: F811
    write(me, f"#!/bin/bash\n#SBATCH -n 1 -o log\nseq 9000\n{AWAIT_COPY}\nsed '{edit}' log >new\ncat new 1<>log")
    assert me("run", "job.slurm").stdout.endswith((me.cwd / "new").read_text())
