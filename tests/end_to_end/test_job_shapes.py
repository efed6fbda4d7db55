"""The shapes in which models are really run, each moved between sites."""

import functools
import subprocess

from tests.support.scenario import PROGRAMS


def test_two_executables_with_a_script_a_library_stdin_and_steps(lab, submit, tmp_path):
    inputs, elsewhere, source = tmp_path / "in", tmp_path / "elsewhere", PROGRAMS / "coupled.c"
    inputs.mkdir()
    elsewhere.mkdir()  # no site can see it, so the library and the second program must travel
    subprocess.run(["cc", "-shared", "-fPIC", "-DLIBRARY", source, "-o", elsewhere / "libmix.so"], check=True)
    for program in (inputs / "ocean", elsewhere / "ice"):
        subprocess.run(
            ["mpicc.mpich", source, f"-L{elsewhere}", f"-Wl,-rpath,{elsewhere}", "-lmix", "-o", program], check=True
        )
    (inputs / "run.sh").write_text("#!/bin/sh\necho set-up >> story\n./ocean ocean\necho wrap-up >> story\n")
    (inputs / "run.sh").chmod(0o755)
    (inputs / "forcing").write_text("".join(f"{number}\n" for number in range(1000)))
    steps = ["--before", "echo before >> story", "--after", "echo after >> story"]
    job = submit(4, ["./run.sh", ":", "-n", "3", elsewhere / "ice", "ice"], "--stdin", "forcing", *steps)
    job.suffer(lab.kill, lab.preempt)
    _, stdout, files = job.finish(tmp_path / "out")

    def state(rank):
        return functools.reduce(lambda state, number: (state * 2654435761 + number) % 2**32, [*range(1000), -1], rank)

    assert stdout == "".join(f"{'ocean' if rank < 4 else 'ice'} rank {rank}: {state(rank)}\n" for rank in range(7))
    assert files["story"].decode().split() == ["before", *["set-up"] * 4, *["wrap-up"] * 4, "after"]
