"""Two ranks on two nodes block their signals in assembly. The control has the same job on TCP."""

import subprocess
from pathlib import Path

import small_lab
from small_lab import CONTROL, case, run, trace


def trace_with_network(*names, **shape):
    described = trace(*names, **shape)
    for site in described["sites"]:
        site["network"] = "tcp" if CONTROL else "tcp;ofi_rxm"
    return described


def main():
    small_lab.trace = trace_with_network
    with case(slots=1) as one:
        subprocess.run(
            ["mpicc.mpich", "-O1", Path(__file__).with_name("masked.c"), "-o", one.top / "in" / "masked"], check=True
        )
        code, _, err = one.tl("run", "-n", 2, "--site", "east", "--", "./masked")
        print(f"run exited with {code}", err)
        return code == 0 or (not CONTROL and "--raw-calls" in err)


run(main)
