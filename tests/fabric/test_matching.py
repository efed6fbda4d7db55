"""The transport's queues for each peer match messages and receives as one list would."""

import subprocess
from pathlib import Path

HERE = Path(__file__).parent
NATIVE = HERE.parents[1] / "native"


def test_the_oldest_that_fits_is_taken(tmp_path):
    flags = ["-O2", "-D_GNU_SOURCE", "-fsanitize=undefined", "-fno-sanitize-recover", "-I", NATIVE]
    subprocess.run(["cc", *flags, HERE / "matching.c", "-o", tmp_path / "m"], check=True)
    for seed in "123":
        assert int(subprocess.check_output([tmp_path / "m", seed])) > 8000
