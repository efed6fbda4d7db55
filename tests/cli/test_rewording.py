"""Rewording a script, by a function, a computed name or another shell, never changes an accepted job's result.

Each job gets a table's cell through a template, a queue's variable and a piped deck, and prints all three.
"""

import csv
import os
import random
import subprocess

import pytest

from tests.cli.test_needs import user  # noqa: F401

SEEDS = range(int(os.environ.get("TOWLINE_REWORDING_SEEDS", "12")))
PLAIN = ["1.5e3", "../in/a.nc", "2024-01-31", "Køge"]
SIGNED = ["North Sea", "1 && echo ran", "$(echo ran)", "it's", "*", "~", "a;b"]
SOURCING = [
    ". ./p.env",
    'name=p; . "./$name.env"',
    'load() { . "$1"; }; load ./p.env',
    'for f in ./?.e*; do eval "$(cat "$f")"; done',
]
READING = [
    "v=$SLURM_{0}",
    "get() {{ v=${{SLURM_{0}}}; }}; get",
    "what={0}; eval v=\\$SLURM_$what",
    "queue=SLURM; v=$(printenv ${{queue}}_{0} || true)",
]
VARIABLES = {"ARRAY_TASK_ID": "1", "NTASKS": "1", "PROCID": "0", "JOB_ID": None, "JOB_NODELIST": None}
FEEDING = [
    "echo deck | {0}",
    "{0} <<END\ndeck\nEND",
    "echo | read line; go() {{ {0}; }}\ngo <<END\ndeck\nEND",
    "echo deck | {{ . ../library; timeout 100 {0}; true; }}",
    "printf 'title\\ndeck\\n' | {{ read title; {0}; true; }}",
    "printf 'title\\ndeck\\n' > ../file; {{ read title; {0}; }} < ../file",
    "echo deck > ../file; {0} < ../file",
]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_job_gives_the_one_result_or_is_refused_with_a_remedy_that_works(user, seed):  # noqa: F811
    rng = random.Random(seed)
    cell, name = rng.choice(rng.choice([PLAIN, SIGNED])), rng.choice(list(VARIABLES))
    with (user.cwd / "table.csv").open("w") as table:
        csv.writer(table).writerows([("member", "a"), (1, cell)])
    (user.cwd / "p.env").write_text("x={a}\n")
    (user.cwd.parent / "library").write_text("each() { while read x; do true; done; }\n")
    lines = [f"#!/bin/{rng.choice(['dash', 'bash'])}", rng.choice(SOURCING), rng.choice(READING).format(name)]
    (user.cwd / "go").write_text("\n".join([*lines, 'echo "$x|$v|$(cat)"\n']))
    (user.cwd / "go").chmod(0o755)
    feeding, shell, options = FEEDING[seed % len(FEEDING)], rng.choice(["dash", "bash", "ksh"]), ""

    def submit():
        command = f"{user.program} submit -n 1 --parameters table.csv --template p.env {options} -- ./go"
        script = feeding.format(command) + "\ntrue"
        return subprocess.run(
            [shell, "-c", script], cwd=user.cwd, env=user.env, capture_output=True, text=True, input=""
        )

    if cell in SIGNED:
        assert "{a:quoted}" in submit().stderr
        (user.cwd / "p.env").write_text("x={a:quoted}\n")
    if VARIABLES[name] is None:
        assert f"--env SLURM_{name}=VALUE" in submit().stderr
        options = f"--env SLURM_{name}=given"
    [job] = submit().stdout.split()
    user("wait", job)
    assert user("logs", job).stdout == f"{cell}|{VARIABLES[name] or 'given'}|deck\n"
