"""Reruns and branches of the jobs of a chain, and a second chain beside it."""

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until
from towline.client import Client
from towline.client.chains import descendants
from towline.protocol.base import Refusal

# ruff: noqa: F811


def scripts(me, **texts):
    for name, text in texts.items():
        (me.cwd / name).write_text(f"#!/bin/sh\n#SBATCH -n 1 -o {name}.log\n{text}\n")


def printed(me, job):
    return wait_until(lambda: me("logs", job).stdout.split(), 300)


def began(me, job):
    """What a job that waits at a gate has printed. Only a checkpoint commits that."""
    return wait_until(lambda: me("checkpoint", job) and me("logs", job).stdout.split(), 300)


def open_gate(me, tmp_path, job):
    (tmp_path / "gate").write_text("control\n")
    me("put", job, tmp_path / "gate")


WAIT = "until [ -e gate ]; do sleep 0.2; done"


def test_the_legs_of_branches_are_not_their_parents(me, sh, tmp_path):
    scripts(me, one=f"sbatch --parsable two; {WAIT}; cat gate", two="cat gate >>series")
    [alias] = began(me, parent := sh("sbatch --parsable one"))
    me("checkpoint", parent)
    (tmp_path / "gate").write_text("perturbed\n")
    me("wait", "--no-chain", branch := me("branch", parent, "--file", f"{tmp_path}/gate:gate").stdout.strip())
    me("wait", "--no-chain", int(branch) + 1)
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
    me("wait", "--no-chain", driver := int(me("submit", "--env", f"TOWLINE_WRITABLE={flags}", "driver").stdout))
    me("wait", "--no-chain", driver + 2, status=1)
    (flags / "mended").touch()
    me("wait", "--no-chain", *(again := me("rerun", driver + 1, driver + 2).stdout.split()))
    assert printed(me, again[1]) == ["good", "CRASH*"]


def test_a_later_leg_gets_the_rerun_of_a_side_job_that_its_chain_has_had(me, tmp_path):
    (flags := tmp_path / "flags").mkdir()
    scripts(me, side=fails_until(flags / "mended"), one="sbatch -d afterany:$(sbatch --parsable side) two")
    scripts(me, two=f"echo two | tee -a table; {WAIT}; sbatch --parsable three", three="cat table")
    me("wait", "--no-chain", one := int(me("submit", "--env", f"TOWLINE_WRITABLE={flags}", "one").stdout))
    began(me, one + 2)
    (flags / "mended").touch()
    me("wait", "--no-chain", me("rerun", one + 1).stdout.strip())
    open_gate(me, tmp_path, one + 2)
    me("wait", "--no-chain", one + 2)
    me("wait", "--no-chain", three := printed(me, one + 2)[-1])
    assert printed(me, three) == ["two", "good"]


def test_a_follower_of_branches_gets_their_parents_lines_once(me, tmp_path):
    model = "echo row | tee -a table; until [ -e gate.? ]; do sleep 0.2; done; cat gate.? >>table"
    scripts(me, model=f"#SBATCH -a 1%1\n{model}")
    began(me, parent := me("submit", "model").stdout.strip())
    me("checkpoint", parent)
    (tmp_path / "gate").write_text("row\nmember{member}\n")
    ids = me("branch", parent, "--array", "1-3", "--template", f"{tmp_path}/gate:gate.{{member}}").stdout.split()
    me("cancel", parent)
    scripts(me, analysis=f"#SBATCH -d afterok:{':'.join(ids)}\nsort table")
    me("wait", "--no-chain", analysis := me("submit", "analysis").stdout.strip())
    assert printed(me, analysis) == ["member1", "member2", "member3", *["row"] * 4]
    assert f"job {ids[0]} completed" not in me("history", ids[1]).stdout  # the limit was the parent's alone


def test_a_fetch_of_the_next_leg_tells_put_files_from_the_chains_work(me, tmp_path):
    scripts(me, one=f"echo began; {WAIT}; sed -i s/put/edited/ edited; sbatch --parsable two", two="cat read edited")
    for name in ("read", "edited"):
        (me.cwd / name).write_text("mine"), (tmp_path / name).write_text("put\n")
    began(me, one := me("submit", "one").stdout.strip())
    me("put", one, tmp_path / "read", tmp_path / "edited"), open_gate(me, tmp_path, one), me("wait", "--no-chain", one)
    me("wait", "--no-chain", two := printed(me, one)[-1]), me("fetch", "--no-chain", two, ".")
    assert printed(me, two) == ["put", "edited"]
    assert [(me.cwd / name).read_text() for name in ("read", "edited", "edited.yours")] == ["mine", "edited\n", "mine"]


def test_a_follower_of_a_branch_and_then_its_parent_gets_each_line_once(me, tmp_path):
    scripts(me, model=f"echo spinup | tee -a table; {WAIT}; cat gate >>table; rm gate")
    began(me, parent := me("submit", "model").stdout.strip())
    me("checkpoint", parent)
    (tmp_path / "gate").write_text("perturbed\n")
    me("wait", "--no-chain", branch := me("branch", parent, "--file", f"{tmp_path}/gate:gate").stdout.strip())
    open_gate(me, tmp_path, parent), me("wait", "--no-chain", parent)
    scripts(me, analysis=f"#SBATCH -d afterok:{parent}:{branch}\nsort table")
    me("wait", "--no-chain", analysis := me("submit", "analysis").stdout.strip())
    assert printed(me, analysis) == ["control", "perturbed", "spinup"]
    me("remove", analysis)
    me("fetch", "--no-chain", parent, ".")  # the branch must not replace its lines then either
    assert (
        "which of those lines yours has"
        in me("wait", "--no-chain", me("submit", "analysis").stdout.strip(), status=1).stderr
    )


def test_a_removed_side_job_still_reaches_a_leg_that_a_helper_submits(me, tmp_path):
    scripts(me, side="echo side >>table", one="sbatch side; sbatch two", two=f"echo began; {WAIT}; sh next")
    scripts(me, three="cat table", next="sbatch --parsable three")
    (
        me("wait", "--no-chain", one := int(me("submit", "one").stdout)),
        me("wait", "--no-chain", one + 1),
        began(me, one + 2),
    )
    me("remove", one + 1)
    open_gate(me, tmp_path, one + 2), me("wait", "--no-chain", one + 2)
    me("wait", "--no-chain", three := printed(me, one + 2)[-1])
    assert printed(me, three) == ["side"]


def test_a_worker_may_be_removed_unless_a_waiting_job_is_to_get_its_changes(me):
    submit = "sbatch all true; b=$(sbatch --parsable all false); sbatch -d afterok:$b all true"
    scripts(me, all=f"if [ $# = 0 ]; then {submit}; else echo began; $1 || {WAIT}; fi")
    (
        me("wait", "--no-chain", driver := int(me("submit", "all").stdout)),
        me("wait", "--no-chain", driver + 1),
        began(me, driver + 2),
    )
    with Client(me.home) as client, pytest.raises(Refusal, match="cannot be removed yet"):
        client.remove([str(driver + 1)])
    me("cancel", driver + 3), me("remove", driver + 1), me("cancel", driver + 2)


@pytest.mark.parametrize("options", [[], ["--from-checkpoint"]])
def test_the_side_job_of_a_rerun_replaces_that_of_the_first_try(me, tmp_path, options):
    (flags := tmp_path / "flags").mkdir(), (me.cwd / "table").write_text("head\n")
    wait = f"until [ -e {flags}/go ]; do sleep 0.2; done; [ -e {flags}/mended ]"
    scripts(me, post="echo mean >>table", one=f"echo a >>table; sbatch post; {wait} && echo b >>table")
    began(me, one := int(me("submit", "--env", f"TOWLINE_WRITABLE={flags}", "one").stdout))
    (
        (flags / "go").touch(),
        me("wait", "--no-chain", one, status=1),
        me("wait", "--no-chain", one + 1),
        (flags / "mended").touch(),
    )
    me("rerun", *options, one), me("wait", "--no-chain", one + 2), me("wait", "--no-chain", one + 3)
    for job in (one + 1, one + 3):
        me("fetch", "--no-chain", job, ".")
    assert [path.read_text().split() for path in me.cwd.glob("table*")] == [["head", "a", "b", "mean"]]


@pytest.mark.parametrize("by_hand", [False, True])
def test_a_delivering_chain_is_run_again_in_order(me, tmp_path, by_hand):
    (flags := tmp_path / "flags").mkdir(), (out := tmp_path / "out").mkdir(), (flags / "try").write_text("first")
    write = f"echo $1 $(cat {flags}/try) | tee restart.nc >$1.nc"
    scripts(me, leg=write if by_hand else f"{write}; [ $1 = 3 ] || sbatch leg $(($1 + 1))")
    submit = "submit", "--env", f"TOWLINE_WRITABLE={flags}", "--deliver", f"*.nc:local:{out}"
    one = int(me(*submit, "leg", 1).stdout)
    for leg in (2, 3) if by_hand else ():
        scripts(me, leg=f"#SBATCH -d afterok:{one + leg - 2}\n{write}")
        me(*submit, "leg", leg)
    for job in range(one, one + 6):
        if job == one + 3:
            (flags / "try").write_text("second"), me("rerun", f"{one}-{one + 2}")
        me("wait", "--no-chain", job, "--timeout", "100s")
    assert [path.read_text() for path in sorted(out.glob("*.nc"))] == [f"{leg} second\n" for leg in (1, 2, 3, 3)]


def test_the_follower_of_a_last_leg_is_run_again_with_its_chain(me, tmp_path):
    (flags := tmp_path / "flags").mkdir()
    scripts(me, leg=f"if [ $1 = 3 ]; then {fails_until(flags / 'mended')}; else sbatch leg $(($1 + 1)); fi")
    (
        me("wait", "--no-chain", one := int(me("submit", "--env", f"TOWLINE_WRITABLE={flags}", "leg", 1).stdout)),
        me("wait", "--no-chain", one + 1),
    )
    (
        me("submit", "-n", 1, "--input-from", f"{one + 2}:table", "--", "cat", "table"),
        me("wait", "--no-chain", one + 3, status=1),
    )
    (flags / "mended").touch()
    _, follower = me("rerun", f"{one}-{one + 3}").stdout.split()
    me("wait", "--no-chain", follower)
    assert printed(me, follower) == ["good"]


def test_an_arrays_id_means_the_second_rerun_of_a_member(me, tmp_path):
    (flags := tmp_path / "flags").mkdir()
    scripts(me, twice=f"#SBATCH -a 1-2\n[ $SLURM_ARRAY_TASK_ID = 1 ] || [ -e {flags}/mended ]")
    first, second = me("submit", "--env", f"TOWLINE_WRITABLE={flags}", "twice").stdout.split()
    (
        me("wait", "--no-chain", first, second, status=1),
        me("wait", "--no-chain", failed := me("rerun", second).stdout.strip(), status=1),
    )
    (flags / "mended").touch(), me("rerun", second)
    scripts(me, analysis=f"#SBATCH -d afterok:{first}\ntrue")
    me("wait", "--no-chain", me("submit", "analysis").stdout.strip())
    me("remove", failed), me("wait", "--no-chain", "twice:1-2")


def test_singleton_keeps_the_chains_of_members_with_templates_apart(me):
    (me.cwd / "namelist").write_text("member{member}\n")
    scripts(me, leg="cat namelist >>all; cat all; [ $(wc -l <all) -ge 3 ] || sbatch --parsable -d singleton leg")
    for member, job in enumerate(me("submit", "--array", "1-2", "--template", "namelist", "leg").stdout.split(), 1):
        for _ in range(2):
            me("wait", "--no-chain", job)
            job = printed(me, job)[-1]
        me("wait", "--no-chain", job)
        assert printed(me, job) == [f"member{member}"] * 3


def test_singleton_lets_the_jobs_of_members_with_templates_take_turns(me, tmp_path):
    (shared := tmp_path / "turns").mkdir()
    (me.cwd / "namelist").write_text("member{member}\n")
    scripts(me, tally=f"echo in >>{shared}/log; sleep 3; echo out >>{shared}/log; exit 1")
    scripts(me, model="sbatch --parsable -d singleton tally")
    options = "--array", "1-2", "--template", "namelist", "--env", f"TOWLINE_WRITABLE={shared}"
    for job in me("submit", *options, "model").stdout.split():
        me("wait", "--no-chain", job), me("wait", "--no-chain", printed(me, job)[-1], status=1)
    assert (shared / "log").read_text().split() == ["in", "out"] * 2


def test_side_jobs_rows_all_come_back_to_a_table_that_was_put(me, tmp_path):
    submits = "rm gate; sbatch --parsable post 1; sbatch --parsable post 2"
    scripts(me, one=f"echo began; {WAIT}; {submits}", post=f"echo began; {WAIT}; rm gate; echo $1 >>table")
    (me.cwd / "table").write_text("haed\n")
    began(me, one := me("submit", "one").stdout.strip())
    (me.cwd / "table").write_text("head\n")
    me("put", one, "table"), open_gate(me, tmp_path, one), me("wait", "--no-chain", one)
    me("fetch", "--no-chain", one, ".")
    for job in printed(me, one)[-2:]:
        began(me, job), open_gate(me, tmp_path, job), me("wait", "--no-chain", job), me("fetch", "--no-chain", job, ".")
    assert [path.read_text() for path in me.cwd.glob("table*")] == ["head\n1\n2\n"]


def test_a_legs_files_are_older_than_a_deadline_that_the_leg_before_has_set(me):
    scripts(me, one="touch -d '+10 min' deadline; sbatch --parsable two", two="touch now; ls -t now deadline")
    (
        me("wait", "--no-chain", one := me("submit", "one").stdout.strip()),
        me("wait", "--no-chain", two := printed(me, one)[-1]),
    )
    assert printed(me, two) == ["deadline", "now"]


@pytest.mark.parametrize("is_edited", [False, True])
def test_the_last_leg_of_a_rerun_does_not_add_the_first_legs_lines_again(me, tmp_path, is_edited):
    (table := me.cwd / "table").write_text("head\n")
    scripts(me, one="echo one >>table; sbatch two", two=f"echo began; {WAIT}; rm gate; echo two >>table")
    me("wait", "--no-chain", one := int(me("submit", "one").stdout)), me("fetch", "--no-chain", one, ".")
    me("rerun", one), me("wait", "--no-chain", one + 2)
    for two in (one + 1, one + 3):
        began(me, two), open_gate(me, tmp_path, two), me("wait", "--no-chain", two)
    me("fetch", "--no-chain", one + 1, ".", "--exclude", "table")
    if is_edited:
        table.write_text(table.read_text() + "mine\n")
        assert "another try" in me("fetch", "--no-chain", one + 3, ".", status=1).stderr
    me("fetch", "--no-chain", one + 3, ".", *["--replace"] * is_edited)
    assert table.read_text().split() == ["head", "one", "two"]


def test_the_callers_start_time_is_no_variable_of_the_job_that_it_submits(me):
    scripts(me, one='until [ "$(date +%s)" -gt $SLURM_JOB_START_TIME ]; do sleep 0.2; done; qsub -V two')
    (me.cwd / "two").write_text("#!/bin/sh\n#PBS -l select=1\nenv | grep -c _JOB_START_TIME; true\n")
    me("wait", "--no-chain", one := int(me("submit", "one").stdout))
    assert printed(me, one + 1) == ["0"]


def test_a_follower_of_branches_of_branches_gets_each_ancestors_lines_once(me, tmp_path):
    turn = "until [ -e gate ]; do sleep 0.2; done; cat gate >>table; cat gate; rm gate"
    scripts(me, model=f"echo spinup | tee -a table; {turn}; {turn}")

    def branch(parent, line, seen):
        wait_until(lambda: me("checkpoint", parent) and seen in me("logs", parent).stdout, 300)
        (tmp_path / "gate").write_text(line + "\n")
        return me("branch", parent, "--file", f"{tmp_path}/gate:gate").stdout.strip()

    def analysis(status=0):
        scripts(me, analysis=f"#SBATCH -d afterok:{':'.join(ends)}\nsort table")
        job = me("submit", "analysis").stdout.strip()
        return (
            me("wait", "--no-chain", job, status=status).stderr
            if status
            else me("wait", "--no-chain", job) and printed(me, job)
        )

    began(me, root := me("submit", "model").stdout.strip())
    middle = {name: branch(root, name, "spinup") for name in ("east", "west")}
    ends = [branch(middle[name], name + end, name) for name, end in (("east", "1"), ("west", "1"), ("east", "2"))]
    me("cancel", root, *middle.values())
    assert analysis() == ["east", "east1", "east2", "spinup", "west", "west1"]
    me("remove", *middle.values())
    assert "which of its lines" in analysis(status=1)


def test_a_follower_of_cousins_needs_no_branch_in_between_for_the_files_that_are_not_in_doubt(me, tmp_path):
    turn = "until [ -e gate ]; do sleep 0.2; done; echo row >>$(cat gate); cat gate; rm gate"
    (me.cwd / "model").write_text(f"#!/bin/sh\n#SBATCH -n 1\necho spinup | tee -a table; {turn}; {turn}\n")

    def branch(parent, name, seen):
        wait_until(lambda: me("checkpoint", parent) and seen in me("logs", parent).stdout, 300)
        (tmp_path / "gate").write_text(name + "\n")
        return me("branch", parent, "--file", f"{tmp_path}/gate:gate").stdout.strip()

    began(me, root := me("submit", "model").stdout.strip())
    middle = {name: branch(root, name, "spinup") for name in ("east", "west")}
    me("cancel", root)
    ends = [branch(job, name + "1", name) for name, job in middle.items()]
    me("cancel", *middle.values()), me("wait", "--no-chain", *ends), me("remove", *middle.values())
    for followed in (ends, [root, ends[0]]):
        scripts(me, analysis=f"#SBATCH -d afterany:{':'.join(followed)}\ncat table east")
        me("wait", "--no-chain", job := me("submit", "analysis").stdout.strip())
        assert printed(me, job) == ["spinup", "row"]
