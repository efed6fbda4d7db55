"""A node of 192 ranks starts, prints, is saved and is restored under the manual's least limit on open files."""

import subprocess

from tests.programs.test_resolve import compile_c
from tests.support.command import TOWLINE, towline  # noqa: F401

RANKS = 192
PRINTS_AROUND_A_WAIT = """
#include <stdio.h>
#include <unistd.h>
int main(void) {
    dprintf(2, "error\\n"), dprintf(1, "before\\n");
    while (access("go", F_OK)) sleep(1);
    dprintf(2, "error\\n"), dprintf(1, "after\\n");
}
"""


def test_a_full_node_moves_under_1024_open_files(towline, tmp_path):  # noqa: F811
    compile_c(towline.cwd, "model", PRINTS_AROUND_A_WAIT)
    submit = ["prlimit", "--nofile=1024:1024", TOWLINE, "submit", "-n", str(RANKS), "--", "./model"]
    subprocess.run(submit, cwd=towline.cwd, env=towline.env, stdin=subprocess.DEVNULL, check=True)
    with subprocess.Popen([TOWLINE, "logs", "-f", "1"], env=towline.env, stdout=subprocess.PIPE) as follower:
        lines = [follower.stdout.readline() for _ in range(RANKS)]
        follower.kill()
    assert lines == [b"before\n"] * RANKS, towline("history", 1).stdout
    towline("hold", 1)
    (tmp_path / "go").touch()
    towline("put", 1, tmp_path / "go")
    towline("release", 1)
    towline("wait", 1)
    assert towline("logs", 1).stdout == "before\nafter\n" * RANKS
    assert towline("logs", "--stderr", 1).stdout == "error\n" * 2 * RANKS
    assert "open files" not in towline("history", 1).stdout
