"""`towline run` in the place of `mpiexec` or `srun`."""

import click
import pytest

from tests.support import legs
from tests.support.command import shared_home, towline  # noqa: F401
from towline.cli.launcher_line import in_own_terms


def translated(line):
    return " ".join(in_own_terms(line.split(), {"--time": 1, "--json": 0, "--batch": 0, "--no-batch": 0}))


@pytest.mark.parametrize(
    "line",
    [
        "-n 2 a -wdir x",
        "-n2 -- a : -n 1 b",
        "-n 1 cut -d : -f 1",
        "-n 1 sort -t : -n -c x",
        "--tiem 1h a",
        "-n",
        "-n -1 a",
    ],
)
def test_a_line_of_towlines_own_is_left_alone(line):
    assert translated(line) == line


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("--ntasks=4 --time 1h --cpu-bind cores a -x", "--time 1h -n 4 -- a -x"),
        ("-np 2 --json -genv A 1 ./a", "--name a -n 2 --json --batch -- env mpiexec -np 2 -genv A 1 ./a"),
        ("-n 1 a : -wdir d -n 2 b", "--name a -n 3 --batch -- env mpiexec -n 1 a : -wdir d -n 2 b"),
        ("-np 4 -c 2 a", "--name a -n 4 --cores-per-rank 2 --batch -- env srun -n 4 -c 2 a"),
        ("-n 2 -q a x -c y", "-n 2 -- a x -c y"),
        ("-n 2 -l sh -c cat", "--name sh -n 2 --batch -- env mpiexec -n 2 -l sh -c cat"),
        ("-n 4 -c 2 a", "--name a -n 4 --cores-per-rank 2 --batch -- env srun -n 4 -c 2 a"),
    ],
)
def test_a_launchers_flags_are_taken(line, expected):
    assert translated(line) == expected


@pytest.mark.parametrize(
    ("line", "text"), [("--label a", "number of ranks"), ("-n 2 --multi-prog absent", "cannot read absent")]
)
def test_a_line_that_is_not_whole_is_a_usage_error(line, text):
    with pytest.raises(click.UsageError, match=text):
        translated(line)


@pytest.mark.parametrize("line", ["-N 2 job.slurm", "-p low -n 2 job.slurm", "-n 2 -l --batch a", "-N 2 job.toml"])
def test_a_batch_script_is_not_run_once_for_each_rank(line, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "job.slurm").write_text("#!/bin/sh\n#SBATCH -n 4\necho once >>log\n")
    with pytest.raises(click.UsageError, match="describes a whole job"):
        translated(line)
    assert translated("--no-batch -N 2 job.slurm").endswith("--batch -- env srun -N 2 job.slurm")


def test_coupled_programs_run_in_folders_of_their_own(towline):  # noqa: F811
    model = [legs.prepare(towline.cwd) / "legs", "tide", 1, 0]
    for name in ("sea", "ice"):
        (towline.cwd / name).mkdir()
    done = towline("run", "-wdir", "sea", "-np", 1, *model, ":", "-wdir", towline.cwd / "ice", "-np", 2, *model)
    assert done.stdout == legs.leg("tide", 3, rounds=1)[0]
    assert [path.parent.name for path in towline.cwd.rglob("tide.state")] == ["ice"]  # the last rank writes it


def test_a_configuration_gives_each_rank_its_program(towline):  # noqa: F811
    (towline.cwd / "map").write_text("0 echo sea\n1 echo ice\n")
    lines = towline("run", "--ntasks=2", "--label", "--multi-prog", "map").stdout.splitlines()
    assert sorted(lines) == ["0: sea", "1: ice"]


def test_at_sruns_time_limit_the_ranks_get_sigterm_and_give_their_own_status(towline):  # noqa: F811
    model = 'trap "echo saved; exit 0" TERM; sleep 150 & wait; echo overran'
    done = towline("run", "-n", 2, "-t", 1, "sh", "-c", model)
    assert done.stdout == "saved\n" * 2
