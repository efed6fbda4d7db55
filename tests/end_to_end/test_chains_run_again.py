"""Reruns and branches of the jobs of a chain, and a second chain beside it."""

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until
from towline.client import Client
from towline.client.chains import descendants

# ruff: noqa: F811


def scripts(me, **texts):
    for name, text in texts.items():
        (me.cwd / name).write_text(f"#!/bin/sh\n#SBATCH -n 1 -o {name}.log\n{text}\n")


def printed(me, job):
    return wait_until(lambda: me("logs", job).stdout.split(), 300)


def open_gate(me, tmp_path, job):
    (tmp_path / "gate").write_text("control\n")
    me("put", job, tmp_path / "gate")


WAIT = "until [ -e gate ]; do sleep 0.2; done"


def test_the_legs_of_branches_are_not_their_parents(me, sh, tmp_path):
    scripts(me, one=f"sbatch --parsable two; {WAIT}; cat gate", two="cat gate >>series")
    [alias] = printed(me, parent := sh("sbatch --parsable one"))
    me("checkpoint", parent)
    (tmp_path / "gate").write_text("perturbed\n")
    me("wait", branch := me("branch", parent, "--file", f"{tmp_path}/gate:gate").stdout.strip())
    me("wait", int(branch) + 1)
    open_gate(me, tmp_path, parent)
    wait_until(lambda: not sh("squeue -h"), 300)
    assert sh("cat series") == me("cat", alias, "series").stdout.strip() == "control"
    with Client(me.home) as client:
        assert len(descendants(client, [parent])) == 1


def fails_until(flag):
    return f"if [ -e {flag} ]; then echo good >>table; else echo NaN >>table; touch CRASHED; exit 1; fi"


def test_the_rerun_of_an_analysis_gets_nothing_of_the_models_first_try(me, tmp_path):
    (flags := tmp_path / "flags").mkdir()
    scripts(me, model=fails_until(flags / "mended"), analysis="cat table; echo CRASH*")
    scripts(me, driver="sbatch -d afterok:$(sbatch --parsable model) analysis")
    me("wait", driver := int(me("submit", "--env", f"TOWLINE_WRITABLE={flags}", "driver").stdout))
    me("wait", driver + 2, status=1)
    (flags / "mended").touch()
    me("wait", *(again := me("rerun", driver + 1, driver + 2).stdout.split()))
    assert printed(me, again[1]) == ["good", "CRASH*"]


def test_a_later_leg_gets_the_rerun_of_a_side_job_that_its_chain_has_had(me, tmp_path):
    (flags := tmp_path / "flags").mkdir()
    scripts(me, side=fails_until(flags / "mended"), one="sbatch -d afterany:$(sbatch --parsable side) two")
    scripts(me, two=f"echo two | tee -a table; {WAIT}; sbatch --parsable three", three="cat table")
    me("wait", one := int(me("submit", "--env", f"TOWLINE_WRITABLE={flags}", "one").stdout))
    printed(me, one + 2)
    (flags / "mended").touch()
    me("wait", me("rerun", one + 1).stdout.strip())
    open_gate(me, tmp_path, one + 2)
    me("wait", one + 2)
    me("wait", three := printed(me, one + 2)[-1])
    assert printed(me, three) == ["two", "good"]


def test_a_follower_of_branches_gets_their_parents_lines_once(me, tmp_path):
    scripts(me, model="echo row | tee -a table; until [ -e gate.? ]; do sleep 0.2; done; cat gate.? >>table")
    printed(me, parent := me("submit", "model").stdout.strip())
    me("checkpoint", parent)
    (tmp_path / "gate").write_text("row\nmember{member}\n")
    ids = me("branch", parent, "--array", "1-3", "--template", f"{tmp_path}/gate:gate.{{member}}").stdout.split()
    me("cancel", parent)
    scripts(me, analysis=f"#SBATCH -d afterok:{':'.join(ids)}\nsort table")
    me("wait", analysis := me("submit", "analysis").stdout.strip())
    assert printed(me, analysis) == ["member1", "member2", "member3", *["row"] * 4]
