"""`wait` and `fetch` take a member for its whole chain."""

import json

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from towline.protocol.job_names import as_ranges

LEGS = """#!/bin/bash
    #SBATCH -n 1
    echo $SLURM_ARRAY_TASK_ID >>legs
    leg=$(wc -l <legs)
    [ $leg = 3 ] || sbatch --parsable -J leg$leg ${SLURM_ARRAY_TASK_ID:+-a $SLURM_ARRAY_TASK_ID} $HOLD job.slurm
    [ $leg != "$FAILS" ]"""


def legs_in(top):
    return {str(path.parent.relative_to(top)): path.read_text().split("\n")[:-1] for path in top.rglob("legs")}


def test_the_advised_commands_bring_each_members_last_leg_to_its_own_folder(me, tmp_path):  # noqa: F811
    write(me, LEGS)
    firsts, results = me("submit", "--array", "1-2", "job.slurm").stdout.split(), tmp_path / "results"
    me("wait", *firsts)
    me("fetch", "--no-chain", *firsts, results)
    assert legs_in(results) == {"1": ["1"], "2": ["2"]}
    for named in (firsts, firsts, ["leg2:1-2"]):
        me("fetch", *named, results)
        assert legs_in(results) == {"1": ["1"] * 3, "2": ["2"] * 3} and not list(results.rglob("*.yours*"))


def test_wait_fails_for_a_later_leg_and_fetch_follows_to_the_end(me, tmp_path):  # noqa: F811
    write(me, LEGS)
    [first] = completed(me, "job.slurm", FAILS="3")
    me("fetch", "-f", first, tmp_path / "followed")
    assert legs_in(tmp_path / "followed") == {".": [""] * 3}
    assert "failed" in me("wait", first, status=1).stderr


def test_a_chain_that_goes_on_is_waited_for_and_named(me, tmp_path):  # noqa: F811
    (gates := tmp_path / "gates").mkdir()
    write(me, f"#!/bin/sh\n#SBATCH -n 1\nuntil [ -e {gates}/go ]; do sleep 0.1; done")
    [gate] = me("submit", "--env", f"TOWLINE_WRITABLE={gates}", "job.slurm").stdout.split()
    write(me, LEGS)
    [first] = completed(me, "job.slurm", HOLD=f"-d afterany:{gate}")
    me("wait", first, "--timeout", "1s", status=124)
    assert "the chain goes on with job" in me("fetch", first, tmp_path / "out").stderr
    assert legs_in(tmp_path / "out") == {".": [""]}
    (gates / "go").touch()
    me("wait", first)
    assert "goes on" not in me("fetch", first, tmp_path / "out").stderr
    assert legs_in(tmp_path / "out") == {".": [""] * 3}


def test_jobs_that_end_a_chain_side_by_side_are_named_and_a_spare_one_is_not(me, tmp_path):  # noqa: F811
    write(
        me,
        """#!/bin/bash
        #SBATCH -n 1
        for name in a b; do sbatch --parsable --wrap "echo >$name"; done
        sbatch -Q -d afternotok:$SLURM_JOB_ID --wrap 'echo >spare'""",
    )
    me("wait", first := me("submit", "job.slurm").stdout.strip())
    one, other = (me("status", "--json", alias).stdout for alias in me("logs", first).stdout.split())
    ids = sorted(int(json.loads(status)["id"]) for status in (one, other))
    assert f"has also submitted jobs {as_ranges(map(str, ids))}, whose" in me("fetch", first, tmp_path / "out").stderr
    assert not {"a", "b", "spare"} & {path.name for path in (tmp_path / "out").iterdir()}
