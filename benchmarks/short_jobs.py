"""What short jobs cost, through the command line, on one machine.

.venv/bin/python -m benchmarks.short_jobs [--towline PATH] [--members 500 5000] [hello after-down arrays]

`hello` is `towline run -n 4` of an MPI program with no deployment. `after-down` is the first `run` after
`towline down` has stopped a deployment that had a pilot. `arrays` gives the members that complete each second, on four
slots, over the first 300 of an array whose members sleep for 0.3 s. The limit is 13.3.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HELLO = """#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
    int one = 1, ranks;
    MPI_Init(&argc, &argv);
    MPI_Allreduce(&one, &ranks, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("%d\\n", ranks);
    return MPI_Finalize();
}
"""
TIMED_MEMBERS, REPEATS = 300, 5


class Shell:
    def __init__(self, command, scratch):
        self.command, self.home, self.work = command, scratch / "home", scratch / "work"
        self.work.mkdir()
        subprocess.run(["mpicc.mpich", "-x", "c", "-", "-o", self.work / "hello"], input=HELLO.encode(), check=True)

    def towline(self, *words):
        env = os.environ | {"TOWLINE_HOME": str(self.home)}
        options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True}
        done = subprocess.run([self.command, *map(str, words)], cwd=self.work, env=env, **options)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def time_hello(self):
        began = time.monotonic()
        assert self.towline("run", "-n", 4, "./hello") == "4\n" * 4
        return time.monotonic() - began


def hello(shell, args):
    times = [shell.time_hello() for _ in range(REPEATS)]
    print(f"hello: {statistics.median(times):.2f} s ({min(times):.2f} to {max(times):.2f})")


def after_down(shell, args):
    shell.towline("submit", "-n", 4, "./hello")
    shell.towline("wait", "last")
    times = []
    for _ in range(3):
        shell.towline("down")
        times.append(shell.time_hello())
    print(f"after down: {statistics.median(times):.2f} s ({min(times):.2f} to {max(times):.2f})")


def arrays(shell, args):
    shell.towline("init")
    file = shell.home / "deployment.toml"
    file.write_text(re.sub(r"(?m)^slots_per_node = .*$", "slots_per_node = 4", file.read_text()))
    shell.towline("up")
    for members in args.members:
        submitted = shell.towline("submit", "--json", "-n", 1, "--array", f"1-{members}", "--", "sleep", "0.3")
        ids, ends, give_up = json.loads(submitted)["jobs"], [], time.monotonic() + 60
        while len(ends) < min(TIMED_MEMBERS, members) and time.monotonic() < give_up:
            time.sleep(5)
            jobs = json.loads(shell.towline("status", "--json", *ids[: 2 * TIMED_MEMBERS]))
            ends = sorted(job["ended_at"] for job in jobs if job["state"] == "completed")[:TIMED_MEMBERS]
        shell.towline("cancel", f"{ids[0]}-{ids[-1]}")
        print(f"an array of {members}: {(len(ends) - 4) / (ends[-1] - ends[3]):.1f} members a second")


def main():
    cases = {"hello": hello, "after-down": after_down, "arrays": arrays}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--towline", default=Path(sys.executable).with_name("towline"))
    parser.add_argument("--members", type=int, nargs="+", default=[500, 5000])
    parser.add_argument("cases", nargs="*", default=list(cases), metavar="|".join(cases))
    args = parser.parse_args()
    for case in args.cases:
        with tempfile.TemporaryDirectory() as scratch:
            shell = Shell(args.towline, Path(scratch))
            try:
                cases[case](shell, args)
            finally:
                shell.towline("down")


if __name__ == "__main__":
    main()
